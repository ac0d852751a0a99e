# L5606: a revived partition's rows proved a wrong plan

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** 409739d9 revived partition 0 alone, and the class had three more upgrades. After the rollout, going back one made 18 of 20 instances skip a migration.

**The cause.** The replay read that partition's rows. It took the revival for a going back, and did not see the migration that the next upgrade had passed on.

**The fix.** The replay is gone, and a revived partition is no witness. [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) what the others leave open.

**The test** is `TestARevivedPartitionIsNoWitness` in `registry`.
