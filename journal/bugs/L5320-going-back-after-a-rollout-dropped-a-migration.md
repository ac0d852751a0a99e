# L5320: going back after a rollout dropped a migration

**Found by** a model that attacked the redesign of migrations, and had written none of the code.

**How it showed.** A class of 409739d9 went back to a module that had mended an earlier migration. 36 of 40 instances skipped a later one.

**The cause.** `recallModules` took the last migration that a row named for the end of that module's plan.

**The fix.** The registry replays a partition's rows from the deploy. It believes the result only if the rows have no gap and agree with all that the partitions have recorded. Since [P5442](P5442-no-way-back-after-an-earlier-way-back.md) it follows format 27's own rule for going back. A module that the rows show, and whose plan is still unknown, is refused. To refuse always was rejected, since the hash that `upgrade` prints would seldom work after a rollout.

**What it costs.** A class of that release with migrations and over 32 edits, or an imported one, can't go back by hash alone to a module that its lists don't name.

**Since then** that inference has been [replaced](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) by the operator's statement.

**The tests** in `registry`: `TestAModuleWhosePlanNoRecordStatesNeedsAStatement`.
