# L4008: `revive` said to repeat the migration of a service that began empty

**Found by** a model that tested backups on real processes, and had written none of the code.

**How it showed.** The service was newer than the backup, and began with its latest code. A client stored 500 cents, the operator repeated the upgrade as told, and they became 50,000.

**The cause.** `revive` listed every service that had been upgraded since the backup, and the revival emptied the registry's list of runs.

**The fix.** The registry keeps its list, and the revival's row has it. If the backup lacks the service, that is born with those runs, so a repeat runs nothing. `revive` no longer lists it.

**The tests.** `TestARevivedServiceIsBornWithItsMigrationsOnlyIfItBeginsEmpty` in `host`, and `TestARevivalNamesAnUpgradeThatHasKeptTheModule` in `e2e`, which had demanded the wrong advice.
