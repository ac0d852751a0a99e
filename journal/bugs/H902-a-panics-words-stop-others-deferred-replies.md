# H902: the words of a panic kept other tenants' forgotten replies open

**How it showed.** One tenant's timer panicked with the words of "no room to reply". For as long as it did, no forgotten `Defer` in the grid ended.

**The cause.** A failure was taken for a wait for room if its text had those words anywhere. A handler chooses that text.

**The fix** ([`timers/failure.go`](../../internal/statemachine/host/timers/failure.go)). The stored reason is exactly those words only if the error is the host's own. A handler's same words are quoted.

**What it costs.** Nothing. A real line still has that effect: [S400](S400-a-long-line-keeps-forgotten-replies.md).

**The test.** `TestAHandlerCannotClaimThatItWaitsForRoom`, in `host`.

**Found by** a model that tested the core and had written none of the code, on real processes.
