# S819: a failed backup filled the place for good

**How it showed.** One backup didn't fit. After the grid had shrunk, all later ones failed too, until an operator pruned by hand.

**The cause.** A failed try left its files, and a schedule pruned only after a success. A killed backup's files were likewise freed only once a later one had finished.

**The fix.** A try that fails deletes its files. After a failure, `--keep` also frees what no backup needs, and removes no backup. A backup that has stored nothing for a day counts as killed.

**What it costs.** Nothing. What a killed backup has left still takes its room for a day, and until the place has a finished backup.

**The tests.** `backup`: `TestABackupThatDoesNotFitLeavesNothing`, `TestWhatAKilledBackupHasLeftIsFreedThoughNoOtherCanFinish`.

**Found by** a model that tested backups and had written none of the code.
