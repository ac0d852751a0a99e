# L1142: a migration from before the rollout ran again

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** `upgrade --migrate` ran on a3ed2929, and again after the rollout. The data was migrated twice, against [L807's promise](L807-an-upgrade-run-again-migrates-twice.md).

**The cause.** a3ed2929 listed no runs, and an empty list was taken for "has run none". The two programs also build different modules from one Go folder.

**The fix.** If a service was upgraded before format 26, the registry refuses a migration that has no label, whatever its module. That ends once a labelled migration has given it another module, and begins again if it is revived.
Refusing only for the same module was rejected: it misses the folder that is built again.

**The same mistake.** After a first run with a label, the same migration ran again without one. Now any run counts for that.

**What it costs.** Such a service's next migration needs `--again`, even if it is a new one. A module that is built again by a later release, or by another Go, still counts as other code.

**The test.** `TestAMigrationThatAnEarlierReleaseMayHaveRunNeedsALabel` in `registry`.
