# S1505: the autopilot ordered the same failing move again and again

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** The links between a hot group and the coolest one were cut. The same move was aborted three times in 100 s, while a third group was idle.

**The cause.** A plan knew nothing of moves that had failed.

**The fix.** After one of its moves has been aborted, the autopilot gives that destination only what fits nowhere else. That lasts for 10 minutes, or until any move to it succeeds. The first form caused [P1630](P1630-the-autopilot-shunned-healthy-groups.md).

**The cost.** One more question to the registry for each plan.

**The test.** `TestTheAutopilotAllowsForTheLatestMoves`, in `admin`.
