# L5322: a class of the last release returned to a module without its migration

**Found by** a model that attacked the redesign of migrations, and had written none of the code.

**How it showed.** After the rollout it went back, and forward to a module that had only inherited a migration. 36 of 40 instances skipped that.

**The cause.** `recallModules` passed over rows that named no migration, so their modules counted as new.

**The fix.** That of [L5320](L5320-going-back-after-a-rollout-dropped-a-migration.md).

**Since then** that inference has been [replaced](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) by the operator's statement.

**The tests** in `registry`: `TestAModuleWhosePlanNoRecordStatesNeedsAStatement`.
