# L4003: a class returned to a migration's own module, and served unmigrated data

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** Release 20 brought a migration, and 21 followed. The class went back to 10, and forward to 20. Idle accounts had 5 cents.

**The cause.** A migration counted again only for the one module from which the partition had gone back.

**The fix.** In [the new design](../migrations-by-recorded-facts.md) every module that the class has run has its own set. For a class of format 27, the registry's earlier rows say which module brought a migration.

**The tests.** `TestEachModuleOfAClassHasItsMigrations` in `registry`, `TestAGridMigratesAsTheModelDoes` in `e2e`, and `TestTheLastReleasesClassesComeThroughAmidTheirMigrations`.
