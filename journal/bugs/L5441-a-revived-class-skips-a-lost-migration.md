# L5441: a wholly revived class could still skip a lost migration

**Found by** a model that attacked the fixes on real processes, and had written none of the code.

**How it showed.** Under 409739d9, a class is backed up, and then runs a migration with no new code. After the rollout, and before any `upgrade --class`, all of its partitions are revived. `revive` says to repeat that upgrade.
An upgrade to a new build is accepted without that, and all 40 instances keep the old form. So is one that repeats only the second of two lost migrations, or a new build after only the first.

**The cause.** [L5321](L5321-a-wholly-revived-class-skipped-its-migration.md)'s refusal went by modules. It was skipped if the registry knew the module that the class was meant to have, or if the upgrade named a migration for a known module.

**The fix.** When the registry takes the history, it records each lost migration as [owed](../migrations-by-recorded-facts.md#where-no-record-states-the-plan). Until all are repeated in order, or given up with `--skip-lost`, the class gets no module or plan that its history lacks.

**What it costs.** One flag, one field of `UpgradeRequest`, and one record in the registry while something is owed. Going back by hash no longer gives a lost migration up. The grid also asks about one that was lost and had been taken back.
Rows older than 32 edits are gone, and with them this evidence. An upgrade of a single partition before the first `upgrade --class` is not checked.

**Since then** that inference has been [replaced](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) by the operator's statement.

**The tests** in `registry`: `TestAfterAWholeRevivalEachUpgradeStatesItsPlan`.
