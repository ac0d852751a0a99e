# S16: accepted calls were shed after an outage

**How it showed.** Eight groups each held 32 MiB of calls for one that was down. When it came back, about 700 of 4,150 were rejected.

**The cause.** What a group may hold for another was fixed, and the receiver's pool lends 192 MiB. Five groups fitted, and a full grid has 47.

**The fix.** The groups divide five eighths of that pool between them (`crew.hasItsPart`). Each counts the groups from the owners in its table, and
counts what the running handler has sent, which alone can be more than a part. What doesn't fit gets `ErrNoRoom` when it is asked for.

**The tests.** `TestWhatAllGroupsHoldThroughAnOutageIsNotShed` (`host`) has 48 groups and a callee that runs nothing, so no machine is fast enough to
hide the bug. `TestCallsThatManyGroupsHeldThroughAnOutageAreNotRejected` (`e2e`) is the case that first showed it.

**What it costs.** In a grid of more than six groups, calls to one that is down are refused sooner: after 3.4 MiB with 48. So are those of a caller with over
256 KiB unanswered to a group that is up, while its stream is that long. It changes what an entry does (`entryFormat`).

**Attacked.** The count of groups was read for a difference between a replica that runs and one that was restored, and has none. No new load was tried.

## The rest

**How it showed.** In the first second of an outage a caller with under 256 KiB unanswered is not refused. With 100 such callers in each of 47 groups, 4,700 calls were accepted, and two thirds were shed.

**The cause.** No rule at the senders can keep the sum within the receiver's memory without closing healthy streams: they don't know what else waits there, and crews send side by side.

**The fix** ([`host/spill.go`](../../internal/statemachine/host/spill.go)). A call that has no room in memory is written to the disk, and a stub keeps its place in the mailbox, among the early calls or among the parked ones. So order, inquiries
and the estimate of the wait are as they were. If the service leaves, its stowed calls follow as the stream has room. A call is shed only on disks so full that no service may grow.

**The tests.** `TestCallsFromTheFirstSecondOfAnOutageAllRun` has the marked test's callers, and demands that each of their calls runs, whole and in order, within the bound on memory.
`TestCallsThatHaveNoRoomWaitOnTheDisk` has calls that wait for an earlier one, for a row and for a move. `TestCallsThatHaveNoRoomRunInOrder` used to demand rejects. The test of twins counts stubs against the store,
and the simulation has lost its excuse for calls that were shed for memory.

**What it costs.** Such a call is written once more, and may take disk space up to the point at which services can't grow. Its stub takes about 70 bytes, as a shed call did. `entryFormat` and `savedFormat` change.

**The stubs, attacked.** They held. In 300 seeds of the twins, with bodies long enough to be stowed, no call ran before an earlier one of its caller, and the stubs matched the store at each restart. The package passed under the race detector, with crews
side by side. A stub that follows by the overflow can be overtaken, but the later call names it, and waits.

**Found by** the independent reviews of `f65167d`.
