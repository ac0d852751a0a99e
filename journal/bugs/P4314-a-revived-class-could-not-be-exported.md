# P4314: a revived class couldn't be exported before its resume

**Found by** a model that tested backups on real processes, and had written none of the code.

**How it showed.** `export` said to finish the class's upgrade, and that was refused until the resume. `revive --resume --address` also refused a class's name.

**The cause.** An export has one module, and a partition got its missed migrations only by a handler's run.

**The fix.** An upgrade with no `--migrate` runs no handler: its row has the migrations. So a waiting class takes it, and can then be exported. `--address` takes a class.

**What it costs.** Nothing tries the missed migrations first. If the latest code has dropped one, revived instances reject their calls until an upgrade brings it back.

**The tests.** `TestARevivedClassIsUpgradedAndExportedBeforeItsResume` in `e2e`.
