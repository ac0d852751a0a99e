# L2324: a class's revived partitions missed migrations

**Found by** a model that tested classes and had written none of the code.

**How it showed.** A class had two upgrades after its backup, each with a migration, and some partitions were revived. Repeating the last upgrade gave those the latest code without the first migration.
Repeating both took the other partitions back to old code meanwhile. The manual said to repeat each upgrade for each revived partition.

**The cause.** Each partition has its own list of migrations, and an upgrade added only its own.

**The fix.** `upgrade --class` reads the lists, and upgrades the partition with the longest first. Each other gets what it lacks of that list, in the step that gives it the code. So it also mends an
upgrade that stopped halfway, with or without `--migrate`. The price is that it needs all of the class's groups before it begins.

One upgrade for each missed migration would have shown the latest code data that is only half migrated. A list for the class in the registry would have had to mirror every going back, and tell those from revivals.

A partition that lacks a migration need not be behind. One that is newer than the backup begins empty with the latest code, and its new instances have the new form. It is known by having the code of the
others, and is marked as spared before any code changes.

**What that left.** If a revived partition had a migration in the backup that was later taken back and replaced, the upgrade was refused for want of that migration. The comparing of lists also caused L4004, L4006, L4007 and S4118.

**The second fix** [replaced it](../migrations-by-recorded-facts.md). The registry keeps the class's history, and any upgrade gives a partition exactly what is in force with its module.

**The tests.** `TestOneUpgradeMakesARevivedClassWhole` and `TestAGridMigratesAsTheModelDoes` in `e2e`, and `TestAnInstanceRunsWhatIsInForceAndNotBehindIt` in `host`.
