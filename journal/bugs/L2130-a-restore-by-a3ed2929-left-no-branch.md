# L2130: `revive` took a backup that a restore by a3ed2929 had left behind

**Found by** a model that tested the operator's tools and had written none of the code, by reading. Another showed it on real processes.

**How it showed.** A counter was 5 in backup 1 and 1005 in backup 2. a3ed2929 restored the first, and the grid was rolled out and lost a group. `revive` made the counter 1005.

**The cause.** [L824](L824-revive-took-a-backup-of-another-history.md)'s fix names each history at its restore. That release names none, so both branches have the empty name.

**The first fix.** A grid whose history has no name vouches only for its last backup, and for those with a cut that it has got to. If the newest is neither, `revive` changes nothing and asks for `--id`.
It can't choose: the restored registry doesn't know the backup that it came from, and the audit trail, which has the restore, is bounded.

**What it costs.** A grid that was never restored needs `--id` too, if a3ed2929 took the place's newest backup and the grid's last went to another place.

**What was left.** `--id` takes such a backup with no warning, and without [the check of its open calls](L2081-a-revived-call-got-another-calls-outcome.md).
Nothing that the grid keeps tells it from an older backup of a grid that was never restored, and to refuse those could leave a lost group with none. And, by reading, one is still taken if this build took it of a grid of a3ed2929, that release then restored an older one,
and the new grid has since made as many cuts, all for other places. Refusing that too would ask for `--id` of every grid with two places.

## The second fix: unknown is an answer

A backup is of the grid's own past, left behind, or of *unknown* history ([`backup/history.go`](../../internal/backup/history.go)). Every one whose history has no name is unknown, unless the grid has recorded its id.
The number of its cut no longer counts, which closes the case with two places. `revive` never picks an unknown backup, and refuses it by `--id` if a lost service has unfinished calls in it.

That alone would ask every grid with two places for `--id`, for ever. So a grid now names its history at its first backup, and not only at a restore. No release that fails to name a restore can read such a backup.
Only backups from before the rollout are unknown.

**`--lose-calls`** takes an unknown or a left backup anyway, so that no lost group is without one. Each unfinished call ends as `Lost`, and so does each outcome that awaited a retry.

| how | |
|---|---|
| Hand the service `Lost` without asking | [The call may still be waiting to run](L2081-a-revived-call-got-another-calls-outcome.md), and would run after that |
| Mark each call, ask, and turn any answer into `Lost` | It changes a stored record. A deferred call with the same number would hold it up |
| **Give each call a number that no call has had** | Chosen ([`host/foreign.go`](../../internal/statemachine/host/foreign.go)). The usual inquiry can then only answer `Lost`, and has the callee drop the lost service's late calls. The state machine needs no change |

Callees are looked up by address, since their numbers may differ too. If the grid has none at that address the service asks itself, and its handler sees its own address as the sender.

**The tests.** `backup`: `TestNoBackupIsChosenThatAnEarlierReleasesRestoreMayHaveLeftBehind`, and `TestABackupThatAnEarlierReleasesRestoreHasLeftIsNotOfTheGridsPast`, which was expected to fail.
`e2e`: `TestAnOpenCallOfAnotherHistoryEndsAsLostOnTheOperatorsWord`.
