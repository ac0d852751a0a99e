# L824: `revive` took a backup that a restore had left behind

**How it showed.** A counter was 5 in backup 1 and 1005 in backup 2. The grid was restored from the first, and lost a group. `revive` made the counter 1005.

**The cause.** A restored grid keeps the old one's name, and nothing said where it had branched off.

**The fix.** Each restore begins a history with a name of its own. The registry lists the backups that it was restored from, and each manifest has its history and its cut (`backup/history.go`).
`revive` takes the newest backup of the grid's own past. It takes another only by `--id`, and says what that means. `status` now names the backup that the grid was restored from as its last.

**What it costs.** Backups of a3ed2929 have neither field, and are placed by their times. A restore that a3ed2929 made has left no record, so its branch can't be seen: see [L2130](L2130-a-restore-by-a3ed2929-left-no-branch.md).

**The tests.** `backup`: `TestAGridsPastEndsAtEachBackupThatItWasRestoredFrom`. `e2e`: `TestARevivalTakesNoBackupThatARestoreHasLeftBehind`.

**Found by** a model that tested backups and had written none of the code.
