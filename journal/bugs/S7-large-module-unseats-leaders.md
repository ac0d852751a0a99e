# S7: on a network of 1 Gbit/s, a large module left a group electing for good

**How it showed.** A service with a module of 15 MiB was moved. Its destination lost a leader every second from then on, and took nothing more from the registry.

**The cause.** A module is one entry, so one frame, and the heartbeats waited behind it. Six copies took 0.75 s. The followers elected one that
lacked the entry, and the stream gave it to that one. Any 8 MiB of entries in flight could do the same on a slower link.

**The fix.** While a follower lacks 256 KiB of the log, its leader also sends it a *pulse* at each tick: a heartbeat on a third connection, `grid.Pulse`, on which it is answered too
(`consensus/messages.go`). Raft doesn't see the answer. It would take it that its last append was lost, and send another copy each time.

**Rejected.** Modules in pieces: it changes the log and the streams, and leaves the entries in flight. All heartbeats on the new connection: it makes those copies, and a second connection for each pair that is idle.

**Tests.** `sim`: `TestALargeEntryOnSlowLinksUnseatsNoLeader`. `e2e`: `TestALargeModuleIsDeployedAndMovedOnANetworkOfOneGigabit`, which is skipped without a network namespace and `tc`.
At 1 Gbit/s a deploy and a move of 15 MiB now cause no election. At 200 Mbit/s both end too; the deploy was followed by three elections in two groups, on a busy machine.

**What it costs.** One more connection to each follower that has lately lagged, and 20 small frames a second while it does. The new channel changes the protocol.

**Attacked.** Broken, and mended. If a leader's machine loses large packets, its entries never arrive, and its pulses do. It then kept the lead for ever, and reported that it was ready. Pulses now end
when nothing has been committed for 20 s (`TestPulsesDoNotKeepALeaderWhoseEntriesNeverArrive`), so an entry that takes longer than that to reach a majority causes elections again. The seeds
reorder pulses and appends, with any `PulseBytes`, and found no harm in that.
A later reading of the last mend, with no run, found nothing.

**Found by** the independent reviews of `f65167d`.
