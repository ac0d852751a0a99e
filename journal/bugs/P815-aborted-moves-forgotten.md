# P815: an interrupted rollout dropped the staged moves for good

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** After Ctrl-C in step 2, the next run exited with 0. The staged move stayed aborted, and neither run had named it.

**The cause.** Only the command's memory said which moves were to be ordered again, and it did so only on success.

**The fix.** Before it asks for any abort, the command writes the registry's sequence and the paused moves to `aborted-moves.json`. Any run or withdrawal orders again each move that was aborted since, unless its service has a later one, and then deletes the file. The registry would be the better place, but in step 2 it runs the earlier build.

**What it costs.** The next run needs the same copy of the grid's folder.

**The test.** `TestARolloutThatIsKilledAtAnyStepIsFinishedByTheNext` and `TestAnInterruptedRolloutStagesAgainWhatItHasAborted` (`node/rollout`).
