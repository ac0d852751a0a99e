# S115: spare files of the log kept calls out

**How it showed.** In [S90's](S90-a-laggard-waits-for-witnesses-that-have-forgotten.md) story, with 4 of 20 other seeds. A laggard had 5/8 of its reserve and no other space, and another replica of three was dead. It caught up,
and the group then answered no call, for the minute that it was watched.

**The cause.** A log kept up to a quarter of the reserve in spare files, and an eighth for laggards, however little space was left. With the tables of the catch-up's checkpoints, that left under the quarter that a client's call needs.

**The fix.** A replica that has too little space for a client's call keeps only one spare file (`onDiskMeasured`). Cutting the log that is kept for laggards worked too, but could cost one of them a whole catch-up.

**The test.** `TestALogsSpareFilesKeepNoCallOut` (`sim`). S90's story now passes with 40 seeds.

**What it costs.** On such a disk the log makes new files more often. No format changes.

**Attacked.** It held in 90 stories like S90's, with from 18 to 32 32nds of the reserve left, and calls of 4 to 31 KiB.

**Found by** a developer, in the way that is told above.
