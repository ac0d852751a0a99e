# L5542: one partition's upgrade skipped a lost migration

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** After a whole revival, and before the first `upgrade --class`, an upgrade of one partition skipped a lost migration. It was seen once.

**The cause.** Without the history the registry checked nothing, and the partition went by its own record.

**The fix.** Such an upgrade is refused unless no record can have been lost and the rows show that the module is new. The refusal names `upgrade --class`.

**The test** is `TestNeitherLaterEditsNorOnePartitionsUpgradeHideALoss` in `registry`.
