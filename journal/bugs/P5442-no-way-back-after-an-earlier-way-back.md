# P5442: a class that once took a migration back couldn't go back by hash

**Found by** a model that attacked the fixes on real processes, and had written none of the code. 409739d9 doesn't have it.

**How it showed.** Under 409739d9 a class takes a migration back, and later has three more releases. After the rollout, an upgrade to the last but one is refused. The refusal names a way on, and no data is harmed.

**The cause** came with [L5320](L5320-going-back-after-a-rollout-dropped-a-migration.md)'s fix. `recallModules` learnt no module after a way back, since format 27 had another rule for that.

**The fix.** `replay27` replays the rows by that format's own rule, so a way back is no special case. Modules that a revival has lost get their plans too, as their migrations are repeated.
A module is still refused if it had a migration whose name that format has erased.

**Since then** that inference has been [replaced](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) by the operator's statement.

**The tests** in `registry`: `TestAModuleJustBeforeAKnownOneHasItsPlan` and `TestModelOrdinaryUseAsksNothing`.
