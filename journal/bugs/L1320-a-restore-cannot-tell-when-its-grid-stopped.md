# L1320: a restore can't tell when its old grid has stopped

**Fixed for `--no-wait`, and for every call that has an era. Open for a call with none, if all new clocks are slow.**
Found by reading the code, after [L829](L829-the-manuals-restore-did-not-wait.md) and [L921](L921-a-slow-clock-at-a-restore.md).

**How it showed.** The old grid runs a call whose stamp is 50 s ahead, and stops. A restore follows at once, from an earlier backup. The clocks of the restoring machine and of the new nodes are all a minute behind. The call's resend is taken for a new call, and runs.
With right clocks, `--no-wait` had the same effect if it was given too soon. A call with an era ran again too, once the service's era had caught up.

**The cause.** Only its stamp said that such a call is the old grid's. The last stamp that the old grid has accepted was lost with it.

## The fix

- **A restored grid has eras of its own.** Their upper 19 bits name the restore. A call with any other era gets its saved outcome, `expired` or `stale_era`, for ever, and by no clock.
  Each group keeps that number, and the registry gives it to those that are added later.
- **`--no-wait` is no longer believed.** The grid refuses the same stamps as if the restore had waited, unless the call has one of the new eras. A revived service does likewise.
  If the newest backup is under a minute old, the flag is plainly wrong, and the restore waits its whole minute.

A group that was restored now also ignores the registry's news of a restore. That may be from the backup, and of an earlier one.

| other options | why not |
|---|---|
| Put each service's clock ahead, as a revival does | It rewrites every service and its digest, also the copies of moves |
| Count the restores | Two grids from one backup would have the same eras. The number is drawn from the restore's nanoseconds instead, and repeats once in 524,287 |
| Ignore `--no-wait` | [Tried, and undone](P1444-no-wait-after-a-slow-backup.md) |

**What it costs.** In the minute after `--no-wait`, a fresh call whose identity has three parts is told `expired`. Others cost one more round trip, and expire if a fault loses that refusal.
So does the first call of a client that has outlived a restore. A restored grid's eras take about 3 more bytes, and may be lower than an earlier restored grid's.

## What remains, and why no grid can cure it

A call with an identity of three parts, or with the era 0, still runs again if its stamp is later than both the restoring machine's clock and the new nodes' when the wait ends. The Go and TypeScript clients send the era 0 only until a service has first answered them.

Take a second run with right clocks, in which the old grid stopped earlier, and a client sends the same bytes as a fresh call. The new grid sees the same backup, clocks and request in both runs. So it either runs the lost call, or refuses the fresh one.
The skew has no bound, so that holds at any time after the restore. To be safe, a restored grid would have to refuse all such calls for ever. No client with three parts could then use it, and any other would lose its first call's outcome whenever one answer is lost.

**What was rejected.**

- Refusing a backup from the future, or waiting for its time without a bound. The old grid's clocks may have been the wrong ones, and its only backup would then be of no use. `restore` warns, and waits up to a minute more.
- Asking the old grid. A backup has neither its addresses nor its keys, and silence doesn't say for how long it has been down.

## The tests

In `sim`, these fail without the fix: `TestALostCallExpiresThoughNoWaitWasGivenTooSoon`, `TestALostCallWithAnEraNeverRunsHoweverSlowTheNewClocksAre` and `TestTwoGridsFromOneBackupTakeNoneOfEachOthersEras`.
`TestALostCallDoesNotRunAfterARestoreThatDidNotWait` runs on real processes. `TestOnlyAGroupThatWasAddedSinceHeedsNewsOfARestore`, in `machine`, holds the rule about old news.
`TestALostCallExpiresThoughAllNewClocksAreSlow`, in `sim`, is expected to fail.
