# L5543: a rerun's refusal named only the undoing

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** The refusal of a rerun named the migration that undid it. Giving just that had instances run it without the original. It was seen once.

**The cause.** The refusal listed what the plan lacked, but for the runs of the migration itself.

**The fix.** It names the whole plan, as an `--in-force` to add.

**The test** is `TestARerunMayNotTakeAnotherMigrationOutOfForce` in `registry`.
