# P5442: a class that once took a migration back can't go back by hash

**Found by** a model that attacked the fixes on real processes, and had written none of the code. 409739d9 doesn't have it.

**How it shows.** Under 409739d9 a class takes a migration back, and later has three more releases. After the rollout, an upgrade to the last but one is refused. The refusal names a way on, and no data is harmed.

**The cause** came with [L5320](L5320-going-back-after-a-rollout-dropped-a-migration.md)'s fix. `recallModules` learns no module after a way back, since format 27 had another rule for that.

**It is open. No fix was tried.** Two modules in a row with no migration between them have the same plan, so the known one could prove the other. The fix stays, since L5320 gave wrong data.

**The test,** `TestAModuleJustBeforeAKnownOneHasItsPlan` in `registry`, is expected to fail.
