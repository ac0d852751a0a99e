# L4004: after failed upgrades and a going back, instances skipped a migration

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** Two upgrades failed halfway, the class went back, and the right upgrade exited with 0. An account was never migrated.

**The cause.** The command took a partition with the same module and a shorter list for one that a revival had begun empty, and spared it.

**The fix.** That guess is gone: see [the new design](../migrations-by-recorded-facts.md). A partition that begins empty records what it is born with.

**The tests.** `TestEachModuleOfAClassHasItsMigrations` in `registry`, and `TestAGridMigratesAsTheModelDoes` in `e2e`.
