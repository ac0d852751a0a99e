# L5440: going forward after an undo, in two commands, migrated twice

**Found by** a model that attacked the fixes on real processes, and had written none of the code. 409739d9 has it too.

**How it showed.** A class ran `x100`, and then a module with its undoing. It went back to the first module, and a second command added `--again`. 30 of 40 instances held 50,000 for 500.

**The cause.** [L5324](L5324-forward-after-an-undo-migrated-twice.md)'s fix looked only at what left force in that one upgrade. The first command had taken the undoing out already.

**The fix.** A rerun with a known module is refused if that lacks any migration which the class has had since the earlier run.

**What it costs.** A new build is needed also if that other migration has nothing to do with the first.

**The test** is `TestARerunMayNotTakeAnotherMigrationOutOfForce` in `registry`.
