# L1141: a schedule that outlived a rollout took backups that were not of one moment

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** `backup --every` of a3ed2929 went on after the rollout. With 48 groups, one of its backups had a call and lacked the one before.

**The cause.** [L816's fix](L816-a-backup-had-a-call-and-lacked-the-one-before.md) needs the command to have answers held, and the grid still cut for one that didn't.

**The fix.** A gateway begins a backup only for a command that says that it holds answers, and no leader cuts without a hold. The old schedule prunes only after a backup, so its faulty prunes stop too.
`rollout` and the manual say to restart it.

Holding answers on the old command's behalf was rejected: it would keep L811 to L815, whose fixes are in the command.

**What it costs.** The grid has no new backup until the schedule is restarted. `status` then says `OVERDUE`.

**The old program's other commands.** Its `revive`, `restore` and `rollout` refuse newer formats by themselves. Its `backup prune` reaches no grid, so nothing can refuse it.
Its other requests can't be told from those of any program that uses the API.

**The test.** `TestTheSecondReleasesProgramTakesNoBackupAfterTheRollouts` in `e2e/upgrade`.
