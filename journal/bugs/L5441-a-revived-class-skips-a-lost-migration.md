# L5441: a wholly revived class can still skip a lost migration

**Found by** a model that attacked the fixes on real processes, and had written none of the code.

**How it shows.** Under 409739d9, a class is backed up, and then runs a migration with no new code. After the rollout, and before any `upgrade --class`, all of its partitions are revived. `revive` says to repeat that upgrade.
An upgrade to a new build is accepted without that, and all 40 instances keep the old form. So is one that repeats only the second of two lost migrations, or a new build after only the first.

**The cause.** [L5321](L5321-a-wholly-revived-class-skipped-its-migration.md)'s refusal is skipped if the registry knows the module that the class was meant to have, or if the upgrade names a migration for a known module.

**It is open. No fix was tried.** To refuse while the rows name any lost migration would also refuse for good an operator who means to give that one up. The rows must first show which upgrades came after the revival.

**The test,** `TestALostMigrationThatCameWithNoNewCodeIsRepeated` in `registry`, is expected to fail.
