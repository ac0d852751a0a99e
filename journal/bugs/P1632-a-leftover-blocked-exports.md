# P1632: another user's leftover blocked exports to a path

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**The cause** was [L1542's fix](L1542-a-stalled-export-replaced-a-later-one.md), which failed if it couldn't remove another writer's file.

**The fix.** Such a file is passed over. So in a sticky folder, a paused export of root's can still replace another user's.

Two exports that finish together also removed each other's files, in about 1 try of 100. They now take turns by a lock on the folder, for which each waits at most 2 s.

**The tests.** `TestALeftoverThatCannotBeRemovedStopsNoExport` and `TestOfExportsThatFinishTogetherOneSucceeds`, in `cli`.
