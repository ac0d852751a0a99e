# L250: accepted calls were rejected for want of room for their replies

**How it showed.** A service made 150 small calls, each for a reply of 1 MB, and its group was then down for 6 s. 82 were rejected: "no room for a large reply toward the caller".
With no fault at all, a move that slowed such a caller had 3 to 26 of 170 rejected by a callee in its own group.

**The cause.** Large replies must not pile up on a stream or in a mailbox, so `Reply` stopped the handler. A timer or an outcome was then tried again, but a call had the reject as its outcome.
A call whose handler gave a reply that had been put off got `ErrNoRoom`, and either passed that on or lost the reply.

**The fix** ([`host/postponed.go`](../../internal/statemachine/host/postponed.go)). Such a call is undone, as after a trial, and set aside until there is room. Its caller's later calls, and the inquiries that would give them up as lost, join its line.
All else goes on, and lines don't count against the share by which the service's clients are refused and its other callers told to stop. A client's call that would give a service such a reply is told `busy`, and may be sent again.
Room never waits for a call, so there is no circle. For that, a caller in the same group is now judged by its outcomes alone: two services whose mailboxes were full of each other's calls would have waited for ever.

Having the whole callee sit out its turns was simpler, but one group's outage would stop services on all the others. Letting the replies wait on the disk would let a megabyte of calls take all of it.

**The tests** are in `host/postponed_test.go`: an outage with small calls and with more large ones than memory holds, an inquiry, a freeze, two services that flood each other, and a call that brings a deferred reply.
`TestLargeRepliesDoNotPileUpInAMailbox` and `TestACallerWithNoRoomIsGivenNoLargeReplyForAWhile` used to allow or demand the rejects, and now demand replies within the same bounds. The twins and the simulation have lost their excuse for them.
On real processes all 150 calls got replies in 4 runs of 4, and all of 300 with and without a move.

**What it costs.** The handler runs once more. A group with a line makes 20 entries a second. A caller's small calls wait behind its large one, and that may be one which replies to a third service, whose group is down.
Calls that used to be rejected now all run: a caller that is slower than its replies, or whose handlers fail, gets each of them in the end, a few a second, and they wait on its group's disks until those take no more outcomes.
So large replies can now take a full group to half of its reserve, as small ones could, and their stream then waits with all that is behind them.
`savedFormat` and `entryFormat` change.

Full disks still reject: a large reply in the last half of the callee's reserve, and calls that have no room to wait. `ReplyTo` still gives a call's handler `ErrNoRoom` for its own excess, or if the service holds too many outcomes for clients.

**Attacked.** The fix had a bug of its own. A client's call that was told `busy` so made its gateway take the whole service for full, and refuse all its clients for as long as the outage lasted. Such a call now has a status of its own,
and goes back to its client at once (`TestACallWhoseReplyHasNoRoomHoldsUpNoOther`; the protocol's version changes). That a service's later calls wait behind one is [S295](S295-a-caller-waits-for-a-third-services-room.md), which is open.

Otherwise it held on real processes: 39 rounds of numbered calls for replies of up to 1 MB, with the caller's group down, under moves, aborted freezes, restarts, upgrades and retirements. Each ran once, in order, and got its reply. Full disks were not tried. The two changed tests were found stricter, by reading.

**Attacked again.** With 400 such calls made at once, other clients were answered as fast as before. 24 calls, half of them in sessions, were told `busy` 368 times through a kill of the leader and a move, and then each ran once.

**Found by** a model that had written none of the code, on real processes.
