# A7: `drain --undo` left its moves running

**Found by** a model that tried other systems' public bug reports on release 4810e2f4, and had written none of the code.

**How it showed.** The command said that the group took services again. Then all of its services left, a pinned one too.

**The cause.** It only opened the group.

**The fix.** It also cancels the uncommitted moves that were ordered off the group while it was closed. See [one planner](../one-planner.md).

**The tests.** `TestUndoingADrainCancelsItsUncommittedMoves`, in `registry`.
