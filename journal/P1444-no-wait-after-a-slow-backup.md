# P1444: `restore --no-wait` doesn't wait after a backup that took over a minute

This bug is open.

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** A backup took 65 s. Two seconds after its end, `restore --no-wait` didn't wait. The resend of a lost call, with a stamp 30 s ahead, ran again in 2 of 2 runs. After a backup of 4 s, it waited 52 s.

**Cause.** `lastSeenRunning` counts from when the newest backup began, though the grid ran until that ended.

**Fix.** None has been tried. One idea: count from when the manifest was written. A file's time is by the place's clock, and a copy may change it.

**Test.** None yet.
