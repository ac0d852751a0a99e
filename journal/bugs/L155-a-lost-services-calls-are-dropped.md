# L155: calls of a lost service were dropped, though no call before them was lost

**How it showed.** By reading the fix of [S141](S141-a-lost-services-late-call-waits-for-ever.md), and then in a test. A callee moved with 40 calls in its mailbox, some of them on the disk. Its old group passed those on last,
so 14 came before 13. Had their caller been deleted on a group that was retired as dead, 14 and all after 13 would have been dropped, though every one was safe in a live group.

**The cause.** A call of such a service was dropped as soon as it had to wait for an earlier one. That the earlier one was lost was only a guess. The retirement had always made the same guess for the calls that were waiting just then.

**The fix** (`doubtCalls`, in [`host/doubts.go`](../../internal/statemachine/host/doubts.go)). They wait, and the callee's group has the grid flushed twice, as it does before it believes that an outcome is lost. By then every call that
a live group had has come. Only those that still wait are dropped. A callee that has moved meanwhile begins again.

**The tests.** `TestCallsOfALostServiceThatAreOnlyOutOfOrderRun` in `host`, and `TestACallOfALostServiceWaitsForAnEarlierOneThatALiveGroupHas` in `sim`. Both fail without the fix.

**What it costs.** Such calls keep their memory until every live group has answered, and `status` counts them, once for each pair of services, among the outcomes that may have been lost. It changes what an entry does (`entryFormat`).

**Attacked.** It held. In 30 stories the callee moved up to four times during the flushes, and one of its groups lost power. Both calls ran in each, and nothing was left waiting.

**Found by** a developer who was trying to break another's fix.
