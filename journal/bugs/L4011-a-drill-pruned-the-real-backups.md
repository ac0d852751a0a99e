# L4011: a drill pruned the real grid's backups, and `restore` took the drill's

**Found by** a model that tested backups on real processes, and had written none of the code. [It had been suspected](../suspicions-about-backups.md).

**How it showed.** A restored copy backed up to the place that it came from, with `--keep 2`. Both of the real grid's backups went, and a restore gave the drill's balance.

**The cause.** A prune compared only the grid's name, which a restore keeps. A restore took the highest number.

**The fix.** A manifest names the backups that its grid was restored from. So a place shows whether one backup holds states that another's grid has never had. A restore then needs `--id`, and a prune leaves that whole history alone.

Until the real grid takes its next backup, a drill looks just like a true restore. So a prune also leaves the newest backup of every other history, and `restore` says when its backup is of a grid that was itself restored.

| option | why not |
|---|---|
| Always ask for `--id` in a place with two histories | Every grid that was ever restored would need it for good |
| Take the old history for ended if its last backup is older than the restore | It rests on clocks, and fails for a drill of an older backup |
| Refuse a backup into another history's place | After a true restore, the schedule would stop |

**What it costs.** Each restore leaves one backup, or an older history's, until somebody deletes its manifest.

**What is left.** If the real grid is lost before it has taken a backup after the drill's, a restore without `--id` takes the drill's, and only says so. The real one's is still there.

**The tests** are `TestADrillNeitherPrunesNorReplacesTheBackupsOfAGridThatGoesOn` and `TestARestoredGridLeavesTheGridBeforeItsNewestBackup` in `backup`.
