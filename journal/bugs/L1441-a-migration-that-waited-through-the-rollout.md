# L1441: a migration that waited through the rollout runs again after a revival

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** A service's first upgrade, with `--migrate`, was given on the last release. It waited behind a backlog, and ran after the rollout. After a backup and a revival, the same command migrated again, in 2 of 2 runs.

**Cause.** By reading: the old order names no run, so the owner records none. But `noteMigrations` sets `AlwaysListed`. A revival empties the registry's list, and `mayHaveMigrated` stays false.

**Fix.** The owner's answer says whether it has recorded the run. If it hasn't, the upgrade counts as one of the earlier release, so [L1142's rule](L1142-a-migration-from-before-the-rollout.md) asks for a label.
That also covers a migration that ran before the rollout, and whose answer came after it.

Having the owner record an old order under its method's name was rejected. It misses that second case, and the folder that the new program builds again.

**What it costs.** Such a service's next migration needs `--again`, even if it is a new one.

**Tests.** `TestAMigrationThatItsOwnerHasNotRecordedNeedsALabelAfterARevival` in `registry`, and `TestTheRegistryHearsWhetherAMigrationWasRecorded` in `host`.
