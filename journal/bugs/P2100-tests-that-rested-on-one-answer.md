# P2100: tests on real processes that failed if one node was held up

**Found by** a model that ran each test while one of its processes, drawn at random, was stopped for 0.6 or 0.9 s about once a second.

**The causes, and the fixes.** In each case the product had answered as documented. No limit, workload or seed has changed.

| test | how it showed | now |
|---|---|---|
| `TestAnOperatorSeesWhichZonesTheGridCanLose`, `TestAReplacedReplicaIsNotCounted` | `can-stop` doesn't count a replica that takes 0.7 s to prove its disk. It said no, or named one more group, in 3 of 9 and 1 of 9 runs. | They ask until it says yes, and any other error fails them (`mayStop`). Where it must say no, it must do so each time, until it names the one group (`keepsFailing`). |
| `TestNoSoundReplicaIsEndedWhileAnothersDiskHangs` | `replace` was refused, but had counted no other replica, where the test wants one. | `keepsFailing` |
| `TestABitThatFlipsInACopyJustBeforeTheTakeoverCostsNoState` | A follower that was 8 MiB behind at the pause had no table to damage. | The case is skipped, as it is if the pause comes too late. It still fails if no replica has a table. |
| `TestFrozenWhileTheRegistryIsPaused` | It slows the destination's disks to see a freeze. One freeze reached its limit of 3 s, and the abort failed the test before its fault. | While it looks for a freeze, it accepts an abort for that reason alone. |
| `TestOnlyADeletionThatSucceedsDropsAStagedCopy`, and `keepBackups` | By reading: they asked `status` once for something that only the registry knows. | They ask until it shows. |
| `TestShortPausesOfABusyGroupDoNotUseUpTheTimeForAReply` | By reading: its call had 175 s, and its loop takes 160. | The Go client makes the call, and has an hour. Without L1642's fix it got "no reply" after 135 s. |
| `TestARevivalThatWasCutShortKeepsItsBackupFromPrunes` | By reading: its 3 s could end before the backup was marked. | `keepsFailing`, until the retirement has begun. A second reader found it as strict. |

**What is left.** With its whole grid on one core, beside three busy loops and other grids, `TestFrozenWhileTheRegistryIsPaused` failed 1 of 5 runs: a neighbour's call was refused for overload.
The tests in `hostile` need the CPU for their 200 calls a second.

**What it costs.** Nothing.
