# S1591: with a tiny budget, a backlog of long handlers took minutes

**Found by** a model that [gave a surge's calls their 4 ms back](../strict-checks.md) in all seeds. Of 22 seeds that allow an entry under 10 µs, 7 had a surge, and 401459 missed its minute. Seed 182 had once done the same.

**The cause.** An entry made up for only its own budget's worth of a handler's overrun, or of a service's debt. [P145](P145-an-overrun-took-a-minute-to-repay.md) bounded the first at 1,000 entries for each handler.
So 50 calls of 4 ms took 22,196 entries, in nearly all of which nothing ran.

**The fix** (`host/turns.go`) replaces that bound. An entry makes up for about 2.5 ms of either at least. Those calls now take 152 entries, and the seed ends after 21 s. Changing only the debts gained nothing.

**What it costs.** Nothing with the defaults, whose budget is at least 3 ms.

**The test.** `sim`: `TestABacklogDrainsThoughEntriesHaveAlmostNoTimeForHandlers`, which fails without the fix.
