# L5601: going back used an outdated plan

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** Under 409739d9 a class went back to a module, and later ran a migration with it. After the rollout, going back to that module made 18 of 20 instances skip the migration.

**The cause.** That format's list names the module that a migration has left. This was taken for the module's last plan.

**The fix.** Such a record is marked as outdated. [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) the plan, unless the module is the one just before the last release.

**The test** is `TestAModuleWhosePlanNoRecordStatesNeedsAStatement` in `registry`.
