# P5403: `cancel --order` said that a running move had ended

**Found by** a model that tested the fixes of moves on real processes, and had written none of the code.

**How it showed.** Order 2 was finishing a move that order 1 had staged. `cancel --order 1` said that every move had ended.

**The cause.** The fix of [P4320](P4320-a-staging-order-cancelled-a-later-orders-move.md) left such a move out in silence.

**The fix.** While it is under way, `cancel`, `pause`, `resume` and `pace` refuse it, and name the order that has it. They still act on the other moves.

**The test.** `TestAStagingOrderSaysWhichOrderHasItsMove`, in `registry`.
