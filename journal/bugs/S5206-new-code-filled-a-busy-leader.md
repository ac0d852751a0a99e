# S5206: new code filled a busy group's leader

**Found by** [an order of a hundred modules](../at-the-limits.md) on separate machines of 2 cores. Their destination's calls waited up to 7.7 s, and 9% of all calls were refused.
[S4100](S4100-compiling-stopped-a-moves-destination.md)'s fix had been measured only with groups of one, on one machine.

**The cause.** The leader passed six modules a second on to six followers, and its compiler took the rest of the machine. The host then denied it time.

**The fix.** A group is sent no more than two modules ahead of its compiler, oldest first, and each in parts of 256 KiB, between which calls pass (`registry/deliveries.go`). A compiler leaves a fifth of its machine idle, unless that would give it less than a third of a core (`sandbox/restraint.go`).

**The cost.** A module of 2.5 MB takes 0.15 s longer to reach its group. On a busy group, compiling takes up to three times as long. In one run an order of 30 modules took 51 s in place of 24.

**The tests** are `TestAnOrdersModulesAreSentOneAtATime`, `TestModulesAreSentInTheOrderInWhichTheyWereWanted`, `TestALargeModuleIsSentInPartsWithTimeBetweenThem`, `TestAModuleThatComesInPartsIsWholeOrLeavesNothing` and `TestARestrainedProcessLeavesSomeOfItsMachineIdle`.
The first had expected the full pace of a group that compiles nothing. It now expects that of one that answers at once.
A backup may now hold part of a module, so a revival checks the hash: `TestARevivalTakesNoModuleFromAGroupThatHadOnlyItsFirstParts`.
