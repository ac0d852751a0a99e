# S1636: the autopilot staged the same failing copy again and again

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**The cause.** [S1505's fix](S1505-the-autopilot-repeated-a-failing-move.md) left staging out.

**The fix.** All of the autopilot's plans allow for its aborted moves, staged or not. So a group also goes last for 10 minutes after a needless copy has been dropped from it.

**The test.** `TestTheAutopilotAllowsForTheLatestMoves`, in `admin`.
