# H5326: a class's migrations escaped the quota of bytes

**Found by** a model that attacked the redesign of migrations, and had written none of the code.

**How it showed.** A tenant with 1 MiB stored 46 MiB, as 400 migrations in each of 1,024 partitions.

**The cause.** A partition can't refuse its row, and the registry didn't count what the row would store.

**The fix.** The registry refuses a migration, or a told history, whose record in all partitions would take the tenant further beyond its quota than accepted work may go. The registry's own copy counts toward no quota: each class's is bounded by `History.Check`.

**What it costs.** A tenant that is already that far beyond its quota can't add a migration to a class.

**The test.** `TestAClassesMigrationsMustFitItsTenantsBytes` in `registry`.
