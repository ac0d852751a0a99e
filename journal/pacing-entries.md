# Pacing entries

**The problem.** The [gap](cost-of-an-entry.md) between entries was the largest of three estimates, with factors of 5/4, 7/4 and 3/2. Two were times of a commit, so a round trip of 20 ms made the gap
25 ms, though nothing was crowded. And only four entries could be uncommitted, however long the wire.

**The design** is in `replica/pacing`. The gap is the median of a commit's time *beyond the round trip*, or more if the state machine is busy. Entries that can only be on the wire don't count
as uncommitted. Distant followers are the first to get their entries in batches, and election timers grow by the round trips that they span.

In the simulation a client's call takes 5.1 ms at the median, 5.1 with two replicas of seven 80 ms away, and 4.9 with two that are slow to apply.
