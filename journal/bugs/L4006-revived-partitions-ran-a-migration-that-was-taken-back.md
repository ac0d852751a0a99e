# L4006: revived partitions ran a migration that was taken back

**Found by** a model that tested backups on real processes, and had written none of the code.

**How it showed.** A class was backed up with a migration, went back, and got other code. After a revival and an upgrade, half of its instances had run the migration.

**The cause.** The command passed on what a partition's list lacked, but no taking back.

**The fix.** An upgrade gives a partition the whole set that is in force with its module: see [the new design](../migrations-by-recorded-facts.md).

**The tests.** `TestAGridMigratesAsTheModelDoes` in `e2e`.
