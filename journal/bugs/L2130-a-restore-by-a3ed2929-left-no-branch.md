# L2130: `revive` took a backup that a restore by a3ed2929 had left behind

**Found by** a model that tested the operator's tools and had written none of the code, by reading. Another showed it on real processes.

**How it showed.** A counter was 5 in backup 1 and 1005 in backup 2. a3ed2929 restored the first, and the grid was rolled out and lost a group. `revive` made the counter 1005.

**The cause.** [L824](L824-revive-took-a-backup-of-another-history.md)'s fix names each history at its restore. That release names none, so both branches have the empty name.

**The fix.** A grid whose history has no name vouches only for its last backup, and for those with a cut that it has got to. If the newest is neither, `revive` changes nothing and asks for `--id`.
It can't choose: the restored registry doesn't know the backup that it came from, and the audit trail, which has the restore, is bounded.

**What it costs.** A grid that was never restored needs `--id` too, if a3ed2929 took the place's newest backup and the grid's last went to another place.

**What is left.** `--id` takes such a backup with no warning, and without [the check of its open calls](L2081-a-revived-call-got-another-calls-outcome.md).
Nothing that the grid keeps tells it from an older backup of a grid that was never restored, and to refuse those could leave a lost group with none. And, by reading, one is still taken if this build took it of a grid of a3ed2929, that release then restored an older one,
and the new grid has since made as many cuts, all for other places. Refusing that too would ask for `--id` of every grid with two places.

**The test.** `backup`: `TestNoBackupIsChosenThatAnEarlierReleasesRestoreMayHaveLeftBehind`. `TestABackupThatAnEarlierReleasesRestoreHasLeftIsNotOfTheGridsPast` is expected to fail.
