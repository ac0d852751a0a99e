# L1441: a migration that waited through the rollout runs again after a revival

This bug is open.

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** A service's first upgrade, with `--migrate`, was given on the last release. It waited behind a backlog, and ran after the rollout. After a backup and a revival, the same command migrated again, in 2 of 2 runs.

**Cause.** By reading: the old order names no run, so the owner records none. But `noteMigrations` sets `AlwaysListed`. A revival empties the registry's list, and `mayHaveMigrated` stays false.

**Fix.** None has been tried. One idea: set neither `AlwaysListed` nor `ModuleListed` for a migration that its owner has not recorded. The registry would have to know which those are.

**Test.** None yet.
