# L811: one flipped bit spoiled every later backup

**How it showed.** A bit was flipped in a part that a quiet service doesn't change. Twelve later backups of the shipped schedule succeeded, `status` was content, and none that was kept could be restored.

**The cause.** A backup took over an unchanged part by its name and size, for ever. The schedule never verified. A prune likewise trusted the newest backups without reading them.

| option | |
|---|---|
| Read a share of the parts in each backup | Cheaper, but until a part's turn comes, backups report success and can't be restored, and prunes remove the whole ones. |
| Verify in the schedule, after the backup | As many reads, and the backup that finds the damage is still listed. A backup by hand or from cron gains nothing. |
| **Read every part that is taken over** | Chosen. One that can't be read is stored again by the same backup, with a warning. |

A prune now removes nothing until it has read all of one newer backup. After `backup --keep` that is the one just taken, which isn't read twice.
A backup also lists the place before it writes its manifest, in case a file has gone meanwhile.

**What it costs.** Each backup reads its whole size from the place, within `--rate`, while a follower keeps its snapshot. An unchanged group of 256 MiB took 0.97, 0.99 and 1.01 s where it had taken 0.24, 0.22 and 0.26
(in turn, to a folder, on four cores of a busy machine). A bucket may charge for those reads. `backup prune` reads one backup.

**The tests.** `backup`: `TestABackupSharesNoFileThatHasGoneBadUnnoticed`, `TestAPruneKeepsTheLastWholeBackup`, `TestABackupIsNotListedIfAFileHasGoneWhileItWasTaken`.

**Found by** a model that tested backups and had written none of the code.
