# L2081: a call from a backup that a restore had left behind got another call's outcome

**Found by** a model that looked for [S2045's](S2045-a-revival-from-another-history-never-ended.md) mistake elsewhere, on real processes.

**How it showed.** In backup 2, a service waited for its first call, `hold`. The grid was restored from backup 1, and the service's first call there was `last`. Its group was lost, and revived with `--id 2`.
The service then heard the reply to `last` as the outcome of `hold`.

**The cause.** A revived service asks its callees about its open calls by their numbers. Both histories count on from the same number, for calls and for services.

**The fix.** Before it retires the group, `revive` refuses a backup that is not of the grid's past, if a service that it would load has an open call or an outcome that awaits a retry. It names those services.

| other options | why not |
|---|---|
| Refuse only if the callee's number or address differs | The callee was the same here |
| Leave those calls out | Their handlers would never get an outcome |
| End them as `Lost` without asking | One that was made before the histories parted may still be waiting to run |

**What it costs.** Few such backups of a busy group can be revived from. Their data can still be had from a second grid that is restored from them.
A restore that a3ed2929 made [has left no record](L824-revive-took-a-backup-of-another-history.md), so the backups that it left behind are not recognised.

**The test.** `TestNoOpenCallIsRevivedFromAHistoryThatARestoreHasLeft`, in `e2e`.
