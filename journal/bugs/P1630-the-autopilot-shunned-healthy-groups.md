# P1630: the autopilot shunned healthy groups, and overloaded another

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**How it showed.** A source was paused while moves left it for three groups. Its next overload sent a fourth to 105%.

**The cause** was [S1505's first fix](S1505-the-autopilot-repeated-a-failing-move.md). It blamed the destination of any stalled move, and planned as if that were closed. So the grid seemed full. A second order then went by lagging averages.

**The fix.** Only an aborted move counts, and its destination merely goes last. The autopilot also allows for services that have just arrived.

**The test.** `TestTheAutopilotAllowsForTheLatestMoves`, in `admin`.
