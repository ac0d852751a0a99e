# L812: backups built on a file that couldn't be read

**How it showed.** One block of a place on btrfs gave `input/output error`. `verify` failed and marked nothing. The next backup shared the file, pruned the earlier one, and couldn't be restored.

**The cause.** A backup's soundness depended on marks, and only a wrong hash or a missing file left one. An unreadable index or manifest made `list`, `prune` and each later backup fail.

**The fix.** A backup shares only [what it has just read](L811-one-flipped-bit-spoiled-every-later-backup.md), so it needs no mark. `verify` and `list` go on after an error, and show that backup as `UNREADABLE`.
It doesn't count toward `--keep`. Taking `EIO` for damage was rejected: a mark would outlast a passing error.
If no manifest can be read, a backup goes on only if the place has the grid's last backup by name. Otherwise it might prune another grid's.

**What it costs.** No space is freed while a kept backup's index can't be read. A schedule warns of that, and no longer takes it for a failed backup: with one a minute, it would soon have replaced all 48.

**The tests.** `backup`: `TestAFileThatCannotBeReadIsNeitherBuiltOnNorCondemned`, `TestAPlaceWhoseManifestsCannotBeReadMayBeAnotherGrids`.

**Found by** a model that tested backups and had written none of the code.
