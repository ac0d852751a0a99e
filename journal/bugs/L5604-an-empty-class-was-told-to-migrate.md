# L5604: a class that began empty was told to migrate its new data

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** 409739d9 revived a class from a backup that lacked it. After the rollout, a refusal said to repeat its migration, and all 20 new instances then ran that.

**The cause.** An empty list was taken for a backup from before the migration.

**The fix.** The grid no longer claims that a migration was lost. [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) the plan, and the refusal says to repeat nothing if the class began empty.

**The test** is `TestAClassThatBeganEmptyIsToldToRepeatNothing` in `registry`.
