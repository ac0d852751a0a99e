# S1580: acknowledgements counted as a backlog

No answer was wrong.

**Found by** `TestEveryKindOfCallerGetsTheOutcomesOfItsAcceptedCalls`, in whole runs of CI.

**How it showed.** A client made 30 calls at a time, with replies of 1 MB. On a busy machine all 30 of its fifth round were refused as `overloaded`. The manual says that a fixed number of calls in flight is no overload.

**The cause.** A gateway queued an acknowledgement alone like a call, and counted it as one. Each reply brings one, so a queue that was draining seemed to stand. With the next round it seemed to grow.
On starved cores the gateway counted up to 85 waiting calls for a client that had 30. It also expected each acknowledgement to take as long as a call. [S960](S960-acknowledgements-made-an-idle-service-overloaded.md) had mended only one effect of this.

With each flush of a table slowed by 1.5 s, 2 runs of 3 failed. Both times 26 of the 50 or so held calls were acknowledgements. With the fix all 3 passed. CI's own failures left no such trace.

**The fix** (`needsTurn`, in `router/call.go`). An acknowledgement is sent at once. It has no place in a window, and counts in no queue, rate or claim. A service with nothing else under way has no window.

**What it costs.** A burst of acknowledgements waits in the service's mailbox, and not at the gateway. The token's limits and the mailbox's share bound it.

**The tests** are in `router/acks_test.go`. Without the fix, `TestAcknowledgementsDoNotMakeAnOverloadOfAFixedNumberOfCalls` has a call refused after 77 replies.
