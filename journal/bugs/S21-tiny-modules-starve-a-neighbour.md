# S21: tiny modules made a neighbour wait 40 s for each call

**How it showed.** Beside 400 tiny modules with timers, a service that had once been idle for 10 s waited 40 s for each call after its first.

**The cause.** Its module was unloaded as idle. Loaded again, it counted as the last to come, and so was the first to lose its place. It then queued behind 300 others, one for each 100 ms.

**The fix** (`host/residence.go`). A module has a rank, which it loses only when it is unloaded while in use. So one that was only idle is loaded first, and stays. And a turn
loads as many modules as take an eighth of the memory, so those that came too late wait a twelfth as long if they are small.

**The tests.** `TestAModuleThatWasOnlyIdleKeepsItsRankAndSmallOnesAreLoadedTogether`, and on real processes `TestTinyModulesDoNotStarveANeighbourThatHasBeenIdle`.

**What it costs.** A dozen of the latest small modules take turns, where one did. It changes what an entry does (`entryFormat`), and adds a field to each module's saved state (`savedFormat`).

**What is left.** A module that really comes last, to a group with hundreds that don't fit, still waits for its turn: about 3 s among 400 small ones, and longer among large ones. Nothing refuses such a deploy.

**Attacked.** The case on real processes was run again on a busy machine, and the unit test fails if modules are ordered as before. It held.

**Found by** the independent reviews of `f65167d`.
