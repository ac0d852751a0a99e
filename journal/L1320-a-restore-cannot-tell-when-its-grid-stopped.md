# L1320: a restore can't tell when its old grid has stopped

**Open.** Found by reading the code, after [L829](L829-the-manuals-restore-did-not-wait.md) and [L921](L921-a-slow-clock-at-a-restore.md).

**How it shows.** The old grid runs a call whose stamp is 50 s ahead, and stops. A restore follows at once, from an earlier backup. The clocks of the restoring machine and of the new nodes are all a minute behind. The call's resend is taken for a new call, and runs.
With right clocks, `--no-wait` has the same effect if it is given too soon. To ignore that flag was [tried, and undone](P1444-no-wait-after-a-slow-backup.md).

**The cause.** Only its stamp says that such a call is the old grid's. The last stamp that the old grid has accepted was lost with it.

**What is checked.** If the place's newest backup seems to be from the future, `restore` warns of the clock, and waits up to a minute more. This covers all calls from before that backup began, unless the clock is over a minute behind.

**Why no wait can cure the rest.** Take a second run with right clocks, in which the old grid stopped earlier, and a client sends the same bytes as a fresh call. If the call has no era, the new grid sees the same backup, clocks and request in both runs. It must serve the fresh call, so it runs the lost one.

A second reader found that this shows only that no bounded wait cures every skew. In the simulation a call with an era ran again too, once the service's era had caught up. To raise the eras at a restore has not been tried.

**What was rejected.**

- Refusing a backup from the future, or waiting for its time without a bound. The old grid's clocks may have been the wrong ones, and its only backup would then be of no use.
- Asking the old grid. A backup has neither its addresses nor its keys, and silence doesn't say for how long it has been down.

**The tests.** `TestARestoreWaitsForAsLongAsItsBackupsShowToBeNeeded` in `backup`. `TestALostCallExpiresThoughAllNewClocksAreSlow` and `TestALostCallExpiresThoughNoWaitWasGivenTooSoon` in `sim` are expected to fail.
