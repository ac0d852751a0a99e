# P4320: cancelling a staging order aborted a later order's move

**Found by** a model that tested moves and had written none of the code, on real processes.

**How it showed.** Order 1 staged two services, and order 2 finished one of the moves. `cancel --order 1` aborted both. `move --back 1` undid order 2's move.

**The cause.** An order's moves were taken by their range of numbers, whichever order had them by then.

**The fix.** A move belongs to one order at a time. `cancel`, `pause`, `resume` and `pace` leave out a move that another order has finished, and `--back` refuses it and names that order. `moves --order` still lists it under both.

**The test.** `TestAStagingOrderNoLongerNamesAMoveThatAnotherHasFinished`, in `registry`.
