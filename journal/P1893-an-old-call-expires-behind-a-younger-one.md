# P1893: a call that waits for a quota expires behind a younger one

**Open.** Found by a model that mended the rest of [L1530](L1530-calls-expired-while-they-waited-for-a-quota.md), in a unit test.

**How it shows.** A tenant is minutes over its quota of CPU. Two of its calls wait, and the second has a stamp that is a minute older. The first is rejected in time. The second is told `expired`, though it never ran.

**The cause.** Only the first call of a mailbox is looked at.

**What was tried.** A service that waits for its quota now gets a turn for that first call. This mends all calls whose stamps are in order, to within 3 s. Three ways to mend the rest were rejected:

- To read the whole mailbox in each entry would let a tenant that is over its quota use its group's time.
- To take a call from the middle would mislead a waiting migration, which counts the calls that were taken from the front.
- To reject any call that is too old would say "it had no effect" of one that a restore has lost. A mailbox doesn't keep the times of arrival that would tell them apart.

**The test.** `TestNoCallExpiresBehindAYoungerOne`, in `host`, is expected to fail.
