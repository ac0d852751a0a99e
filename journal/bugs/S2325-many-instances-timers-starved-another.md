# S2325: the timers of over 64 instances starved another's

**Found by** a model that tested classes and had written none of the code.

**How it showed.** By reading the fix of S2243. With a hundred schedules that stay behind, a later timer of their partition never ran.

**The cause.** The draw stopped at the first 64 instances, to bound its cost.

**The fix.** How far it looks is drawn too: 256 timers, and twice as many half as often. Every instance then has a chance, and the mean cost grows with the logarithm of the timers that are due.
The wait still grows with the square of their number, to about 35,000 steps for a thousand. Looking at all each time would have made a partition several times slower when all of its instances have a timer at midnight.

**The test.** `TestInstancesTimersThatAreBehindDoNotHoldUpAnothers`.
