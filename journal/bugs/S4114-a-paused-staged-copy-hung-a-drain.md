# S4114: a paused staged copy made a drain wait for good

**Found by** a model that tested moves and had written none of the code, on real processes.

**How it showed.** A service was staged, that move was paused, and its source was drained. The drain waited for an operator to resume the move, against D83.

**The cause.** The drain's order finished the staged move, which keeps its pause since [P1145](P1145-an-order-resumed-a-paused-move.md).

**The fix.** An order that takes a service off a draining group drops a paused staged copy, and begins a new move. Lifting the pause in every order also ended the drain, but undid P1145. So any other order still leaves the move paused until `resume`.

**The test.** `TestADrainDropsAStagedCopyThatIsPaused`, in `registry`.
