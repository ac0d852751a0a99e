# P1444: `restore --no-wait` doesn't wait after a backup that took over a minute

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** A backup took 65 s. Two seconds after its end, `restore --no-wait` didn't wait. The resend of a lost call, with a stamp 30 s ahead, ran again in 2 of 2 runs. After a backup of 4 s, it waited 52 s.

**Cause.** The wait counted from when the newest backup began, though the grid ran until that ended.

**Fix.** It counts from when the manifest was written. If the grid has run for long after that, the flag remained the operator's word, until the fix of [L1320](L1320-a-restore-cannot-tell-when-its-grid-stopped.md).

**What was undone.** At first every restore waited its minute, and the flag did nothing. That broke scripts which give it rightly and allow the restore less time.
Starting at once and refusing calls for a minute would break them too.

**What it costs.** A place whose files have just been copied makes a restore wait for up to a minute.

**Since then** this check and its test have gone. `--no-wait` no longer says that the old grid has long been down, so nothing rests on it: see [L1320](L1320-a-restore-cannot-tell-when-its-grid-stopped.md).
