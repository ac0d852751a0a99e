# S1223: calls to healthy services were refused just after a dead group was retired

**Found by** a model that tested the fix of [S261](S261-stranded-calls-after-a-move.md), on real processes, where it lasted 40 ms.

**How it showed.** A service has its whole share of calls waiting for a dead group. When that is retired, its calls to healthy services get `ErrNoRoom`. On a simulated network with delays of 100 ms, that lasted 3 to 4 s.

**The cause.** Calls are counted apart only while their callee's group doesn't answer. The heir answers, but takes several round trips to settle them.

**The fix** (`strands` in `host/memory.go`). Calls to a service that was lost with a dead group are counted apart too.

**What it costs.** It changes what an entry does, and nothing that is saved.

**What is left.** Calls to a service that has been revived count against their caller until they are settled, as do those to a group that has come back.

**The test.** `TestAServiceWithCallsToADeadGroupCallsOthersWhileThatIsRetired` (`sim`).
