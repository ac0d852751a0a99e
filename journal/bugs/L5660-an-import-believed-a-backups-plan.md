# L5660: an import believed a revived partition's old plan

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** Module 1 got the migration A after the backup. One partition was revived, and the class was upgraded, exported and imported. Going back to 1 then left A out of force, in 19 of 20 instances.

**The cause.** Only its count of revivals said that the partition's records were a backup's, and an import has none.

**The fix.** A revived partition's row has a fingerprint of each plan that the registry has. The partition marks its other records as outdated, and its export keeps the marks. It costs 8 bytes for each module in such a row. The marks come with the first upgrade after the revival, so an export before that has none.

**The tests** are `TestModelAnImportBelievesNoBackupsRecord` in `registry`, and `TestARevivedPartitionsRecordIsNotBelieved` in `e2e/upgrade`.
