# S432: after ten minutes without a gateway, a Go client with a short timeout was shut out for five more

**How it showed.** A program went on calling through a cut of its link that lasted over 10 minutes, with a timeout of 5 s or less. Afterwards its calls to a healthy service failed for 5 minutes. Nothing was lost.

**The cause.** The client gives up a session's name with a service when it has been idle for 150 s, and calls that were never sent counted as use. The service had forgotten it, and held the next number for the ones before.
That attempt timed out, so the call was in doubt, and blocked its session until it expired.

**The fix** ([`client/flow.go`](../client/flow.go)). If no numbered call is open, and the last that ran is over 150 s old, the next one begins a new name.

**The test.** `TestAFlowThatItsServiceMayHaveForgottenBeginsAgain`, in `client`.

**What it costs.** Nothing.

**Found by** an independent tester, on real processes.
