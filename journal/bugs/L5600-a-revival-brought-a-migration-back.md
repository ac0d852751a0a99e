# L5600: a revival brought back a migration that was taken back

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** A class of 409739d9 with over 32 upgrades, or an imported one, was backed up with a migration in force, and then went back. After the rollout and a whole revival, a new build had all 20 instances run that migration.

**The cause.** The rows proved no plan for the lost module, so new code inherited the backup's.

**The fix.** [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) the plan after a whole revival. New code never inherits from a module whose plan is unknown.

**The test** is `TestAfterAWholeRevivalEachUpgradeStatesItsPlan` in `registry`.
