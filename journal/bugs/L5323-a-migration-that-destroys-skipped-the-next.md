# L5323: a migration that called Destroy made sleepers skip the next

**Found by** a model that attacked the redesign of migrations, and had written none of the code.

**How it showed.** Instances that slept through two upgrades ran only the first migration.

**The cause.** An instance that wrote after `Destroy` counted as born with all that is in force.

**The fix.** After a migration it keeps its own progress, in the grid and in `sdktest`.

**The test.** `TestAMigrationThatDestroysItsInstanceSkipsNoLaterOne` in `host` and in `sdktest`.
