# S1503: a drain kept sending empty services to full disks

**Found by** a model that tested the core and had written none of the code, on real processes.

**The cause.** To a plan, 0 bytes fitted anywhere. The destination also counts a service's records, and aborted the move.

**The fix.** A plan passes over a group with no space to spare, unless the copy is there already. A drain that finds no group with ample space prefers one with some. That costs nothing.

**The test.** `TestAServiceThatStoresNothingIsNotDrainedToFullDisks`, in `balance`.
