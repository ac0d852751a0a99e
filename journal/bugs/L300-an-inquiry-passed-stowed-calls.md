# L300: an inquiry passed stowed calls when their callee moved

**How it showed.** In a test of `host`, 40 calls waited for room for a large reply, most of them on the disk, and behind them an inquiry, as after the retirement of a dead group.
The callee moved, and the inquiry left ahead of 31 calls. The new owner then rejects those as lost with the retired group, which never touched them, and drops them when they come.
So the reject is true in that they never run, and none runs twice or out of order. An aborted move kept the order.

**The cause.** A source forwards its service's mailbox at once, but stowed calls follow by the overflow. The [runbook](../../docs/runbook.md#a-group-that-is-gone) allows such a reject if an end is moving just then.
But since [L250](L250-calls-rejected-for-their-replies-room.md) an inquiry can wait in a line for as long as an outage lasts, so the move may come long after the retirement.

**The fix** (`depart`, in [`host/departure.go`](../../internal/statemachine/host/departure/departure.go)). If the service has an overflow, an inquiry that settles calls goes that way too.

**The test** is `TestAnInquiryStaysBehindSpilledCallsWhenTheirCalleeLeaves`, in `internal/statemachine/host`.

**What it costs.** That inquiry is written to the disk, and waits for the overflow. It changes what an entry does, under the `entryFormat` that was raised since the last release.

**Attacked.** On real processes (groups of one replica), 18 callers had 258 calls of 900 KB waiting in lines, some on the disk, when another group was retired as dead; then the callee moved. Without the fix some were rejected as lost, in 2 runs of 2. With it every call ran once, in order, and got its reply, in 4 runs: a plain move, one with the source killed at the commit, one with the destination killed then, and a move there and back.

**Found by** a model that had written none of the code, by reading.

## An inquiry that passes calls in another group

**How it showed.** After a move, the former group had yet to pass a call on when a third group was retired as dead. The inquiry went straight to the new group, which rejected the call as lost. A callee can't tell a call that a live group still holds from one that the dead group took.

**The fix** ([`host/doubts.go`](../../internal/statemachine/host/doubts.go)). A callee that misses a call holds the inquiry until the grid has been flushed twice, as callers already did for outcomes. If it moves meanwhile, it begins again. Copies of outcomes are still sent at once.

**What it costs.** The reject of a call that is truly lost now waits while any other group, or the registry, is down. So do that caller's later calls to the same callee ([S1504](S1504-calls-behind-a-lost-one-wait-for-all-groups.md), which spares some). That is why it was first left alone, but a wait is better than a wrong answer. A saved doubt may now hold an inquiry, and those of earlier releases load as before.

**The tests.** The model has the new rule, and fails without it. `TestACallThatAnInquiryHasPassedRuns` is in `host`, and `TestACallThatNoDeadGroupHasTouchedIsNotRejected` in `sim`. That one could never have passed, since its callee lacked the account. It now has it, and still fails without the fix.
Six tests of `host` now play the flushes before they expect the same rejects. The check from outside no longer excuses a reject because one end was moving.
