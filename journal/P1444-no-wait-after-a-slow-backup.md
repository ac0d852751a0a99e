# P1444: `restore --no-wait` doesn't wait after a backup that took over a minute

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** A backup took 65 s. Two seconds after its end, `restore --no-wait` didn't wait. The resend of a lost call, with a stamp 30 s ahead, ran again in 2 of 2 runs. After a backup of 4 s, it waited 52 s.

**Cause.** `lastSeenRunning` counts from when the newest backup began, though the grid ran until that ended.

**Fix.** A restore always waits its minute. `--no-wait` is still accepted, so that scripts keep working, and has no effect. That also ends the half of [L1320](L1320-a-restore-cannot-tell-when-its-grid-stopped.md) that needed the flag.

Counting from when the manifest was written was rejected: the grid may have run for long after that.
So was starting at once and refusing calls for a minute. A script's next call would then fail.

**What it costs.** A restore that was given the flag takes up to a minute longer. The copying overlaps the wait.

**Tests.** `TestRecordedBackupsAreRestored` in `upgrade` gives the flag with an old backup, and demands the wait. `TestALostCallExpiresThoughItsGridHasOnlyJustStopped` in `sim` shows that the wait is enough.
