# L300: an inquiry passed stowed calls when their callee moved

**How it showed.** In a test of `host`, 40 calls waited for room for a large reply, most of them on the disk, and behind them an inquiry, as after the retirement of a dead group.
The callee moved, and the inquiry left ahead of 31 calls. The new owner then rejects those as lost with the retired group, which never touched them, and drops them when they come.
So the reject is true in that they never run, and none runs twice or out of order. An aborted move kept the order.

**The cause.** A source forwards its service's mailbox at once, but stowed calls follow by the overflow. The [runbook](../docs/runbook.md#a-group-that-is-gone) allows such a reject if an end is moving just then.
But since [L250](L250-calls-rejected-for-their-replies-room.md) an inquiry can wait in a line for as long as an outage lasts, so the move may come long after the retirement.

**The fix** (`depart`, in [`host/departure.go`](../internal/statemachine/host/departure.go)). If the service has an overflow, an inquiry that settles calls goes that way too.

**The test** is `TestAnInquiryStaysBehindSpilledCallsWhenTheirCalleeLeaves`, in `internal/statemachine/host`.

**What it costs.** That inquiry is written to the disk, and waits for the overflow. It changes what an entry does, under the `entryFormat` that was raised since the last release.

**What is left.** An inquiry that comes after the commit can still pass calls that the source has yet to send on. That is the runbook's case. So can the word that a lost caller's calls are given up, but that does nothing after a move.

That case is open, and `TestACallThatNoDeadGroupHasTouchedIsNotRejected` (`sim`) shows it. A callee can't tell a call that a live group still holds from one that the dead group took.
Only the flushes of `host/doubts.go` could, and they never end while any group is down. Every reject, and every call behind it, would then wait for groups that have nothing to do with it, to spare a reject that is true. That was weighed, and not built.

**Attacked.** On real processes (groups of one replica), 18 callers had 258 calls of 900 KB waiting in lines, some on the disk, when another group was retired as dead; then the callee moved. Without the fix some were rejected as lost, in 2 runs of 2. With it every call ran once, in order, and got its reply, in 4 runs: a plain move, one with the source killed at the commit, one with the destination killed then, and a move there and back.

**Found by** an independent tester, by reading.
