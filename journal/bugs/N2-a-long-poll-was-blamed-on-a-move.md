# N2: a long poll was recorded as a move's longest wait

**Found by** a model that used release 4810e2f4 and had written none of the code.

**How it showed.** A poll of 5 s was open across a move of 18 ms. The move's longest wait was 5 s, and `slow` put it "between the client and the gateway". The console drew it too.

**The cause.** A gateway timed a call from its arrival to its outcome, and a service timed its calls in the same way. Neither knew that the callee had chosen most of that time.
The explanation then picked the path that left least unexplained, which was one that began just before the reply.

**The fix.** The time for which a reply is deferred is no wait. What the reply itself waits for is timed where that is known:

| wait | timed by |
|---|---|
| a client's call, until its service takes it | the gateway ([`router/waits.go`](../../internal/gateway/router/waits.go)) |
| a reply that came from the new owner before the gateway knew that owner, or that a resend had to fetch | the gateway |
| a call between services, less its deferral | the caller's leader. An outcome now says how long it was deferred, in the spare bits of its status |
| a timer that a deferred reply waits for, from when it was due | the service's leader ([`host/observe.go`](../../internal/statemachine/host/observe.go)) |
| the first message or timer that a freeze holds, until the takeover | the source's leader for the start, and the destination's for the end (`timeline.Waits`) |

The poll now leaves no wait of 15 ms on record. A freeze that outlasts a poll's end by 1 s is recorded as 1.002 s, whether it holds the timeout or an onward call's outcome.
`Explain` calls the service's own time `deferred`. The guess at which onward calls a client's call had waited for is gone, since each is now a wait of its own.

**Not chosen.**

- *Leaving deferred calls out.* With one caller whose call is deferred when the freeze begins, a freeze of any length would have had no wait.
- *Charging a deferred call its overlap with the freeze.* A poll that ends seconds later has not been delayed at all.
- *Timing everything by the service's calendar.* It jumps when the destination's clocks are ahead, and the jump would have been the move's longest wait.

**What it can't see.** A service's clock stands still in a freeze, so a sampled call that is deferred across its callee's move is not timed; what the freeze held is. A call that is open
while its *caller* moves is timed only if the freeze holds its outcome. A reply that is lost with a leader is timed from its resend. The gateway's histogram of single calls still has their whole time, and says so.

**The tests.** [`deferred_grid_test.go`](../../internal/tracing/stall/deferred_grid_test.go), `TestADeferredCallWaitsOnlyWhileItsReplyCannotReachIt` in `internal/gateway/router`,
`TestATimeoutIsLateOnlyByTimeThatHasPassed` in `internal/statemachine/host`, and `TestWorkThatAFreezeHoldsWaitsUntilTheTakeover` in `internal/tracing/timeline`.
