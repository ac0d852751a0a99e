# P4309: one instance's queries got its neighbours' queries refused

**Found by** a model that tested queries, events and classes on real processes, and had written none of the code.

**How it showed.** One user sent 90 queries of 7 ms a second to her instance. Up to 72% of a neighbour's were refused, and his events came up to 6 s late.

**The cause.** A partition had one line, which was served in order and rested as a whole.

**The fix.** Its instances take turns, and rest alone. In the same trial none of 202 was refused, and the median wait was 11 ms. See [the design](../taking-turns.md).

**What is left.** If two instances' rests overlap, their partition rests. The memory for waiting queries is still shared by partition.

**Tested by** `TestAnInstancesSlowQueriesCostItsNeighbourNoReply` in `sim`.
