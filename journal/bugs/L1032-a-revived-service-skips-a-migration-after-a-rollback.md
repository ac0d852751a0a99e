# L1032: a revived service skips a migration after a rollback

**Found by** a model that tested the fix of [L933](L933-a-revived-service-migrates-twice.md) and had written none of the code.

**How it showed.** A service ran two migrations with v2, went back to v1, and was revived. Both upgrades were then made again. The first migration ran, and the second was skipped as one that had run already.

**The cause.** The service's own record of its runs outlived an upgrade that had no migration. Once the service had v2 again, the old runs counted again.

**The fix.** A row that changes a service's module erases the record. The exception is a service that still waits for its backup, since a revival loads the record first, and then brings back the backup's code.

Beginning a new list in the migration that changes the module was rejected: it misses a service that goes back and forward again with no migration.

**What it costs.** One read of the store for each service that gets a module.

**Since [L4005](L4005-a-rebuilt-module-migrated-again.md)** the record is never erased. Such an upgrade is refused until the operator says whether to run its migration again.

**The test.** `TestAServiceRemembersItsMigrationsWhateverItsModule` in `host`.
