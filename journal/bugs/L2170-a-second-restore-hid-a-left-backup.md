# L2170: a second restore hid that a backup had been left behind

**Found by** a model that attacked [L2130's fix](L2130-a-restore-by-a3ed2929-left-no-branch.md) and had written none of the code, on real processes.

**How it showed.** a3ed2929 restored the older of two backups. The grid was rolled out, backed up to another place, and restored from there. `revive` with the first place then took the abandoned backup, with no warning.

**The cause.** Only a grid whose history had no name doubted such a backup, and the second restore had named it.

**The fix** (`LineageIn`, in [`backup/history.go`](../../internal/backup/history.go)). Any grid doubts a backup of a3ed2929, unless it is its last, or one that it was restored from.

**What it costs.** A restored grid needs `--id` for such a backup, also if it was never left behind.

**The test.** `TestALaterRestoreVouchesForNoOtherBackupOfAnEarlierRelease`, in `backup`.
