# S16: accepted calls were shed after an outage

**How it showed.** Eight groups each held 32 MiB of calls for one that was down. When it came back, about 700 of 4,150 were rejected.

**The cause.** What a group may hold for another was fixed, and the receiver's pool lends 192 MiB. Five groups fitted, and a full grid has 47.

**The fix.** The groups divide five eighths of that pool between them (`crew.hasItsPart`). Each counts the groups from the owners in its table, and
counts what the running handler has sent, which alone can be more than a part. What doesn't fit gets `ErrNoRoom` when it is asked for.

**The tests.** `TestWhatAllGroupsHoldThroughAnOutageIsNotShed` (`host`) has 48 groups and a callee that runs nothing, so no machine is fast enough to
hide the bug. `TestCallsThatManyGroupsHeldThroughAnOutageAreNotRejected` (`e2e`) is the case that first showed it.

**What it costs.** In a grid of more than six groups, calls to one that is down are refused sooner: after 3.4 MiB with 48. So are those of a caller with over
256 KiB unanswered to a group that is up, while its stream is that long. It changes what an entry does (`entryFormat`).

**What is left.** In the first second of an outage a caller with under 256 KiB unanswered is not refused, as it never is for what others have sent. If dozens
of callers in every group send that much just then, or the calls are so small that their 48 bytes of overhead matter, the sum can still pass what is lent.
Refusing them too would let a few services close a healthy stream to all their neighbours. `TestManyCallersInTheFirstSecondOfAnOutageKeepToTheirGroupsPart` is expected to fail.

**Attacked.** The count of groups was read for a difference between a replica that runs and one that was restored, and has none. No new load was tried.
