# S967: a Go session was shut out for 5 minutes after its gateway had been cut off for 10

**Found by** reading, as what [S432](S432-a-forgotten-flow-blocked-its-session.md) had left.

**How it showed.** A call is open as the gateway loses its group, and the client stays connected. The service forgets the session. When the link is back, it holds the next number for the ones before, and that attempt times out.
The call is then in doubt, and each resend is told `unknown_session` until it expires. All later calls wait behind it.

**The cause.** The client took that answer as final only for a call that was not in doubt, or whose predecessor had expired.

**The fix** (`client/flow.go`). It is final too if all earlier calls had ended before the attempt, and none has run for 150 s. Nobody will send the missing numbers, so the call can never run. It ends as `expired`, and the later ones go on under a new name.

**What it costs.** That one call's outcome is reported as unknown, as it was 5 minutes later before.

**The test.** `TestACallInDoubtDoesNotBlockASessionThatItsServiceHasForgotten`, in `client`, in which the test plays the gateway. It was not run on real processes.
