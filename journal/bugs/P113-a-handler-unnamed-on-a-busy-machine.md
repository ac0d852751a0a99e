# P113: on a busy machine, `slow` didn't name the handler that a call had waited for

**How it showed.** `TestALongHandlerIsNamed` failed once, at a load average of 140. Of an entry's 234 ms, 222 were a wait for a CPU, and the other 12 were put down to "applying entries".

**The cause.** A handler was named if, by its fuel, it took an eighth of its entry. The entry's time included that wait.

**The fix.** The leader records the handler and its fuel, and the explanation judges it against the time in which the thread ran. The test is unchanged.

**The test.** `TestAHandlerIsNamedThoughItsThreadMostlyWaitedForACPU`, in `internal/tracing/stall`.

**What it costs.** Nothing that was measured.

**Attacked.** With busy CPUs, `slow` named the service with the long handler, for its own calls and a neighbour's, and never the one with the short handler. If the leader is paused in the middle of such an entry, the pause is reported rightly, but the handler's own 15 ms can go unnamed, as "applying entries".

**Found by** CI, on a busy machine.
