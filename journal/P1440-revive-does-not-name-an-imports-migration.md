# P1440: `revive` doesn't name the migration of a service that was imported after the backup

This bug is open.

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** After a backup, a service was imported, and migrated with the same module. Its group was lost. `revive` said only to import again. The service then answered from unmigrated data, in 2 of 2 runs.

**Cause.** `revival.confirm` puts a service in one list only, and that of imports comes before those of upgrades. By reading, the list of services that are newer than the backup hides migrations too.

**Fix.** None has been tried. One idea: decide on the list of upgrades apart from the other lists.

**Test.** None yet.
