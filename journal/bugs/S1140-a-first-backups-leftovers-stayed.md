# S1140: what a place's first backup had left was never freed

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** The first backup to a small disk was interrupted. `prune` freed nothing, and every later backup ran out of space.

**The cause.** The backup cleaned up with its cancelled context. And a prune took any place without a manifest for one whose mount is away.

**The fix.** An interrupted backup has 3 s to delete its files. A prune frees the rest also where there is no manifest, if all files are of backups with the number 1.
The place must list those files and no manifest three times in turn. One that is away lists neither.

**What it costs.** Ctrl-C may take 3 s longer. What a killed backup has left still stays for a day, since it may be running.

**The tests.** `TestAnInterruptedBackupLeavesNothing`, `TestWhatAKilledFirstBackupHasLeftIsFreed` and `TestAPlacesOnlyBackupIsNotTakenForALeftover` in `backup`.
