# L933: a revived service migrates twice

**Found by** a model that tested the fix of [L807](L807-an-upgrade-run-again-migrates-twice.md) and had written none of the code.

**How it showed.** After `revive`, an upgrade of two services was repeated, as the manual says. One had been migrated before the backup, and was migrated again.

**The cause.** A revival empties the registry's list of runs, since the data goes back to a moment that the registry doesn't know.

**The fix.** The step that runs a migration also records it in the service's own space, and a revival loads that record. For a service that has been revived, the owner consults it.

Taking the list from the backup's registry was rejected: in a cut, the owner may have migrated before the registry has heard of it.
The registry keeps its list too.

**What it costs.** One small record for each service that has been migrated. At first it outlived a rollback: see [L1032](L1032-a-revived-service-skips-a-migration-after-a-rollback.md).
An export doesn't carry the record, so an imported service has run none.

**The test.** `TestARevivedServiceKnowsWhichMigrationsItsDataHasHad` in `host`.
