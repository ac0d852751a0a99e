# P76: tests on real processes that could lose a race

**How it showed.** These were found by reading every test that starts the program. None is known to have failed.

**The causes, and the fixes.** No limit, workload or seed has changed.

| test | its race | now |
|---|---|---|
| the scenario `flip-late` | The pause had to come within the last 1.2 s of the copy, which is reported every 0.4 s. | The rate halves at a half and at three quarters, so the end is always 4 s away. It is as before when the move is resumed (`pauseAt`). |
| `TestAMoveIsAbortedIfItsDestinationFillsUp` | Three disks had to be filled in the 5 s that the copy had left. | The copy goes on at a sixteenth of its rate while they are filled. |
| `TestFrozenWhileTheRegistryIsPaused` | It had to see a freeze of about half a second. | If it has seen none, it moves the services back and tries again. |
| `TestARetiredGroupsKeyReadsNothing` | A move that was paused while it was queued would never have had a copy to read. | It waits for the copy to begin. |
| `TestPlayOnSeveralHosts` | Its first fault had 200 ms to find a leader, or the second came first in the log. | The log is read in the workload's order. |
| `TestARestartWithAProgramThatCannotRunIsUndone`, `TestARestartWithAProgramThatFailsOnlyAsANodeIsUndone` | A child that another test starts holds a script open while it is written, and it then can't be run. In a small program that failed 32 of 1,016 runs. | No child is started meanwhile (`writeScript`). |
| the tests that replace a provisioned machine | The new node could start before the killed one had let go of its ports. | They wait for it to end. |
| `TestACounterGoesOnCounting`, `TestAPortInUseIsNamedAndLosesNothing` | They asked for port 7100, which the pages' test uses. | They keep their own. |
| the first of those, `TestAnOperatorsDay`, `TestACallPastItsDeadlineIsRejected`, the pages, and the first test of a restart above | They asked `status` or `top` once, which leave out a node that takes 0.7 s to answer. | They ask until all of the same phrases show at once. |

**CI is shorter.** The two long runs of `internal/testing/blackbox` have the tag `slow`, and four tests of `misuse` that mostly wait run side by side.

**What it costs.** `flip-late` takes 4 s longer.

**One test showed nothing.** Since a hash is not enough to deploy, the attacker of `TestOneTokenCannotUseUpTheGridsAddresses` had made no service. It now sends the code, makes 65,535, and must make some.

**Found by** a developer, in the way that is told above.
