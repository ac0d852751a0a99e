# L2200: with slow clocks, a lost service's stand-in rejected the resend of a call that had run

**Found by** the model that mended [L1320](L1320-a-restore-cannot-tell-when-its-grid-stopped.md), by reading. A test of the host then showed it.

**How it showed.** A call ran, its group died, and the operator deleted the service and retired the group. The heir's clock was over a minute slow. The resend was rejected, which says that the call had no effect.

**The cause.** [L22's fix](L22-resend-to-a-lost-service.md) had the stand-in take every stamp for forgotten, up to a minute past its heir's wall time. That is a guess about a clock.

**The fix** ([`sessions/losses.go`](../../internal/statemachine/host/sessions/losses.go)). A stand-in has a series of eras of its own, and rejects only a call that carries one of those. Any other is told `expired`, with the era.
Our clients and gateways get that era before a first call, so their fresh calls are rejected at once, and no longer expire in the first minute. Three exceptions for stand-ins are gone from the rules of eras.

**The other option** was to have `retire --dead` ask the operator to vouch for the clocks, as `revive` does. That is a step for every retirement, and gains only the wording of a failure.

**What it costs.** A fresh call to such a service whose identity has three parts is told `expired` for good, where it was rejected after a minute. It runs in neither case.

**The test.** `TestAStandInRejectsOnlyCallsWithItsOwnEras`, in `host`.
