# L5043: a class that was revived from a left-behind backup had its instances in the wrong partitions

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** A class was deployed, backed up, lost by a restore of an earlier backup, and deployed again. A revival from the later backup exited with 0, and 22 of 24 accounts answered 0. Their keys were stored where no call could reach them.

**The cause.** A revival knows a service by its number and address, and the second deploy gave the partitions both. But it drew another secret, by which keys are hashed.

**The fix.** For a backup that may be of another history, `revive` compares each class's secret and size with those in the backup's table. If they differ, it is another class. Its partitions are then newer than the backup, and the command says that they begin empty.

**The test** is `TestAClassIsNotRevivedFromAnotherHistorysClassOfTheSameName` in `e2e`.
