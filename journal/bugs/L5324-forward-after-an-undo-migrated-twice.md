# L5324: going forward after an undo migrated instances twice

**Found by** a model that attacked the redesign of migrations, and had written none of the code.

**How it showed.** After x100, an undoing migration, and x100 with `--again`, the sleepers held 50,000 for 500.

**The cause.** Returning to a known module took the undoing migration out of force.

**The fix.** The registry refuses to rerun one of a known module's migrations while another leaves force, and asks for a new build. To keep the undoing one in force was rejected: the older module doesn't have its code.

**The test.** `TestARerunMayNotTakeAnotherMigrationOutOfForce` in `registry`.
