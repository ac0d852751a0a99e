# L5321: a wholly revived class of the last release skipped its migration

**Found by** a model that attacked the redesign of migrations, and had written none of the code.

**How it showed.** After the rollout a class was revived from a backup older than its migration, and given its latest code. No instance was migrated.

**The cause.** The registry had only the backup's history, and took the latest module for new code.

**The fix.** If a revived partition's rows name a migration that the history lacks, the upgrade is refused until the operator repeats the oldest such. The rows have only a hash of its name, so the registry can't do that itself. Rows older than 32 edits are gone, and with them this evidence.

**Since then** that inference has been [replaced](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) by the operator's statement.

**The tests** in `registry`: `TestAfterAWholeRevivalEachUpgradeStatesItsPlan`.
