# Suspicions about backups, restores and revivals

Models that had written none of the code read it, and listed these without having shown them. This is what became of each.

## Real, and fixed

| suspicion | fix | test |
|---|---|---|
| Backups fail "in the middle of a revival" while a service that was once revived moves to a group that is cut off from the registry | The destination held the backup up for any such service. Now the source does, and only if the service left it unloaded | `sim`: `TestAMoveOfAServiceThatWasOnceRevivedHoldsUpNoBackup` |
| An owner's `$import` pages spoil the digest of a service that is being revived | It takes only an operator's | `host`: `TestAnOwnersPagesDoNotSpoilARevival` |
| Two backups that begin in one second are ordered by chance | An ID also has the milliseconds | `backup`: `TestBackupsThatBeginInOneSecondAreInOrder` |
| A restored grid's `status` names the backup before its own | See [L824](bugs/L824-revive-took-a-backup-of-another-history.md) | `e2e`: `TestARevivalTakesNoBackupThatARestoreHasLeftBehind` |
| A backup that hangs on its place keeps the replicas' snapshots for ever | It stops renewing them after half an hour without progress | `backup`: `TestABackupThatStandsStillLetsItsSnapshotsGo` |
| Two lost groups that both own services can't be revived, since each retirement waits for the other group | A silent group that has been condemned is passed over, and counts as one that doesn't know. The rest was [S1023](bugs/S1023-two-lost-groups-and-a-later-table.md) | `e2e`: `TestTwoLostGroupsAreRevived` |
| Two runs of `revive` mix their backups | See [L1890](bugs/L1890-two-revivals-loaded-different-backups.md) | `e2e`: `TestOnlyOneOfTwoRevivalsLoadsItsBackup` |
| `usage` loses a deleted service's calls when its group is revived | See [L5561](bugs/L5561-a-revival-lost-deleted-services-usage.md) | `e2e`: `TestARevivalKeepsTheUsageOfDeletedServices` |
| A schedule that runs hides one that has died | See [L5562](bugs/L5562-a-live-schedule-hid-a-dead-one.md) | `e2e`: `TestALiveScheduleHidesNoDeadOne` |
| A full bucket stops `revive`, which can't write its mark | It warns and goes on. At first it did so only for status 507: see [S1146](bugs/S1146-a-full-s3-server-stopped-a-revival.md) | `place`: `TestAFullBucketIsLikeAFullDisk` |

## Ruled out, by reading today's code

| suspicion | why not |
|---|---|
| An S3 response that stalls or is cut short ends or holds the command | It is asked for again: `TestARequestWithoutAWholeAnswerOfTheServersIsMadeAgain` |
| A prune deletes everything if the mount is away for a moment | An empty list of manifests stops it: `TestAPruneDeletesNothingBecauseThePlaceWasAway` |
| One rotten part spoils all kept backups | See [L811](bugs/L811-one-flipped-bit-spoiled-every-later-backup.md) |
| A schedule whose place is wrong from the start is never `OVERDUE` | `take` tells the grid the greatest age before it reads the place |
| With a full standard output, a schedule backs up every minute and never prunes | `once` prunes and counts the backup as whole, whatever became of its report |
| Two imports at one address mix their pages | The address belongs to the first one's export: `TestTwoImportsAtOnceDoNotMix` |
| A revived service answers `bad_stamp` to an era from after the backup | Its clock begins 90 days ahead of the lost one's |

## True, and left as they are

- A revival takes some services back and not others, so money can be in two places, and timers fire again. The data that would prevent that was lost with the group.
- Nothing checks that the old grid has stopped before a restore, and [little for how long](bugs/L1320-a-restore-cannot-tell-when-its-grid-stopped.md). A backup has neither its addresses nor its keys.
- A place keeps deleted values until their part is stored whole again, or until `--full` and a prune. Backups are not encrypted.
- `restore` and `prune` go by the order of a place's backups, whatever their histories. They have no grid to ask. So a restored copy that runs beside its original needs a place of its own.

## Seen once, and not traced

- A condemned group that was started again ran calls and gave services away, while `status` called it down and draining. A second `revive --yes` then discarded its live state.
