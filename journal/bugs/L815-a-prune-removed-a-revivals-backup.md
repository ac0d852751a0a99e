# L815: a prune removed the backup that a revival was reading

**How it showed.** A `backup --keep 1` had read a group when that was lost. `revive` chose the backup before it, and retired the group. The running backup then pruned that one, and the revival could never end.

**The cause.** Only cuts were refused during a revival. Nothing in the place told a prune of a reader.

**The fix.** `revive` and `restore` first write a mark, which is a copy of the manifest, and then check that the manifest is still there. A prune spares a marked backup. If it has just missed the mark, it still spares the data, and the copy serves.
A revival's mark stays until every service is loaded. One that is left behind ends once a backup has finished that began a day later, which can't happen during a revival.
The marks share the folder of running backups' marks. A new folder, made by a restore that runs as root, would have shut the schedule's user out.

**What it costs.** A reader that may not write, or whose place is full, leaves no mark. It warns, and goes on: refusing would keep a grid down for a prune that may not exist.

**The tests.** `backup`: `TestAPruneSparesABackupThatIsInUse`, `TestTheMarkOfAKilledReaderEndsWithABackupOfADayLater`. `e2e`: `TestARevivalThatWasCutShortKeepsItsBackupFromPrunes`.

**Found by** a model that tested backups and had written none of the code.
