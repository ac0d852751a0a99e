# H6: a small module took gigabytes to check, or panicked the check

**How it showed.** A module of 45 KiB took 2.5 GiB to compile, and one of 200 KB took a gateway to 9 GB. Each check also left its guest's memory
behind, and a start function with parameters made the check panic.

**The cause.** The compiler makes a move for each variable on each edge, and the limits counted an edge as one value. `Check` didn't close its instance. The start
function becomes an export, so the engine no longer checked its type.

**The fix.** `rewrite/size.go` counts those moves, for one function and for all. `Check` closes its instance, and a start function must have no parameters or results.

The count is no longer the only guard. A gateway checks each new module in a child process (`sandbox/apart.go`), which refuses it once it has used 1 GiB or a minute of processor time.
No replica is given a module that has not passed that. Replicas don't apply those limits themselves, since they must all agree.

**The tests.** `TestASmallModuleWithManyBranchesToALoopIsRefusedOrCheapToCompile`, `TestAWideSwitchIsCompiledInBoundedMemory`, `TestACheckGivesItsGuestsMemoryBackAtOnce`,
`TestAStartFunctionWithParametersIsInvalid`, `TestACheckApartRefusesAModuleForWhatItReallyTakes` and `TestALargeGoModuleLoadsAndFitsItsFuel`.

**What it costs.** A gateway starts a process for each module that it has not seen, and with two checks at once its machine may need 2 GiB more. A Go module of 9 MB has
a tenth of the moves that one function may have, and 9 of the 24 million for all. Which modules are valid has changed (`entryFormat`).

**Attacked.** Modules of up to 14 MB were built of loads, calls beside 64 globals, 4,000 locals, and returns. One with three million loads passed the count, and the child process refused it
after 5 s for its memory. The others loaded in about 2 s or less. It held.

**Found by** the independent reviews of `f65167d`.
