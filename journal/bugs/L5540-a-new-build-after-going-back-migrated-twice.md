# L5540: a new build after going back migrated twice

**Found by** the model that fixed [L5441](L5441-a-revived-class-skips-a-lost-migration.md), by reading, and then shown on real processes.

**How it showed.** A class ran `x100` and its undoing, and went back to the module with `x100`. A new build with `--again`, as [L5440](L5440-a-rerun-in-two-commands.md)'s refusal advised, left 30 of 40 instances with 50,000 for 500.

**The cause.** `vetRerun` looked only at known modules whose plans had the earlier run. A new build inherits a plan without the undoing, and an older module has neither.

**The fix.** It checks the plan that results, whatever the module: a rerun needs every migration that the class has had since the first run.

**What it costs.** A migration that was taken back must be in force again before an earlier one is rerun, also if the two have nothing to do with each other.

**The test** is `TestARerunMayNotTakeAnotherMigrationOutOfForce` in `registry`.
