# L1320: a restore can't tell when its old grid has stopped

**Open.** Found by reading the code, after [L829](L829-the-manuals-restore-did-not-wait.md) and [L921](L921-a-slow-clock-at-a-restore.md).

**How it shows.** The old grid runs a call whose stamp is 50 s ahead, and stops. `restore --no-wait` follows at once, from an earlier backup. The call's resend is taken for a new call, and runs.
By reading, the same happens without the flag if the restoring machine and the new nodes all have clocks that are behind the old grid's.

**The cause.** Only its stamp says that such a call is the old grid's. The last stamp that the old grid has accepted was lost with it.

**What is checked.** The place's newest backup shows when the old grid was last seen running, by its own clocks. `restore` waits until a minute after that, also with `--no-wait`.
If that backup seems to be from the future, it warns of the clock too. This covers all calls up to the newest backup, unless the clock is over a minute behind.

**What was rejected.**

- Refusing a backup from the future, or waiting for its time without a bound. The old grid's clocks may have been the wrong ones, and its only backup would then be of no use.
- Asking the old grid. A backup has neither its addresses nor its keys, and silence doesn't say for how long it has been down.
- Removing the flag. That costs every restore a minute, and does nothing about clocks.

**What it costs.** `--no-wait` saves less, or nothing, within a minute of a backup.

**The tests.** `TestARestoreWaitsForAsLongAsItsBackupsShowToBeNeeded` in `cli`. `TestALostCallExpiresThoughNoWaitWasGivenTooSoon` in `sim` is expected to fail.
