# S2243: one instance's timers starved those of its partition

**Found by** a model that tested classes and had written none of the code. It read the code, and then showed the fault on real processes.

**How it showed.** One instance had a schedule of a step each millisecond, which was a day behind. A neighbour's timer for 100 ms had not run after 15 s, and a million steps.
A schedule that can't keep up would have held it for ever. A thousand slow timers of one instance held it for 9 s.

**The cause.** A partition ran all its timers in the order of their times, and a schedule that is behind keeps its place. That is right only within one instance. Calls already took turns.

**The fix.** While a partition's first timer is over 50 ms late, one step in eight goes to the first timer of an instance that is drawn from those with one due.
A queue for each instance would be fairer, but would cost memory for each, and time when nothing is behind.

At first the draw looked at only 64 instances: see [S2325](S2325-many-instances-timers-starved-another.md).

**The test.** `TestInstancesTimersThatAreBehindDoNotHoldUpAnothers`.
