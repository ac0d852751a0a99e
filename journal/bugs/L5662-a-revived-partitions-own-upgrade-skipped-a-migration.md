# L5662: a revived partition's own upgrade skipped a migration

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** One partition was revived from before the migration B, and got new code by `--address` before the first `upgrade --class`. Its instances served without B.

**The cause.** The guard of [L5542](L5542-one-partitions-upgrade-skipped-a-lost-migration.md) held only if all partitions were revived. The model had the same gap.

**The fix.** It is enough that this one was. The refusal names `upgrade --class`.

**The test** is `TestARevivedPartitionIsNotUpgradedByItsOwnRecord` in `registry`.
