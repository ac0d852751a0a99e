# P4307: timers that fell due together stopped their partition for seconds

**Found by** a model that tested classes at their documented sizes, and had written none of the code.

**How it showed.** 100,000 timers of one partition took 16 to 26 s to run, and another instance's calls waited up to 3.2 s.

**The cause.** In a backlog every eighth step drew an instance by walking 256 timers or more. That took far longer than it was charged, and so counted as the partition's overtime.

**The fix.** With the index of [L4018](L4018-a-neighbour-reordered-an-instances-timers.md), the draw finds an instance by its rank in a tree. The same case took 1.3 s, with a wait of 75 ms, in one run.

**The tests** are `TestADrawAmongDueTimersCostsTheSameAmongAnyNumber` and `TestInstancesTimersThatAreBehindDoNotHoldUpAnothers` in `host`.
