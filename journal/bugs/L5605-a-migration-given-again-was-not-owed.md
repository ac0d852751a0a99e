# L5605: a migration that was given again after a lost going back was skipped

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** A revival lost a going back, a second migration, and the return of the first. After one repeat a new build was accepted, and 18 of 20 instances skipped the first.

**The cause.** A migration that the backup had in force was never owed.

**The fix.** [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) the plan with every upgrade, until one has no `--migrate`.

**The test** is `TestAfterAWholeRevivalEachUpgradeStatesItsPlan` in `registry`.
