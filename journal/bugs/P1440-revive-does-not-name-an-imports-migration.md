# P1440: `revive` doesn't name the migration of a service that was imported after the backup

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** After a backup, a service was imported, and migrated with the same module. Its group was lost. `revive` said only to import again. The service then answered from unmigrated data, in 2 of 2 runs.

**Cause.** `revival.confirm` puts a service in one list only, and that of imports comes before those of upgrades. By reading, the list of services that are newer than the backup hides migrations too.

**Fix.** The list of upgrades is decided apart from the other lists. It says that an imported service's upgrade comes after its import.

**Test.** `TestARevivalNamesAnUpgradeThatHasKeptTheModule` in `e2e`.
