# L4007: revived partitions were spared a migration that they needed

**Found by** a model that tested backups on real processes, and had written none of the code.

**How it showed.** A backup was taken while a class had its new code without the migration. After a revival the upgrade spared those partitions, and their data kept the old form.

**The cause.** The command took a partition that had the module and lacked the migration to have begun empty.

**The fix.** A revived partition gets its module's set from the registry, and one that begins empty is born with that: see [the new design](../migrations-by-recorded-facts.md). Lists of format 27 don't say which it was, so the command asks.

**The tests.** `TestAGridMigratesAsTheModelDoes` in `e2e`, and `TestTheLastReleasesClassesComeThroughAmidTheirMigrations`.
