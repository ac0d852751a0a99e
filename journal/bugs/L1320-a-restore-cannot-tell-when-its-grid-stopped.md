# L1320: a restore can't tell when its old grid has stopped

**Fixed,** in two steps. The second is [at the end](#the-second-fix-an-operator-vouches-for-the-clocks).
Found by reading the code, after [L829](L829-the-manuals-restore-did-not-wait.md) and [L921](L921-a-slow-clock-at-a-restore.md).

**How it showed.** The old grid runs a call whose stamp is 50 s ahead, and stops. A restore follows at once, from an earlier backup. The clocks of the restoring machine and of the new nodes are all a minute behind. The call's resend is taken for a new call, and runs.
With right clocks, `--no-wait` had the same effect if it was given too soon. A call with an era ran again too, once the service's era had caught up.

**The cause.** Only its stamp said that such a call is the old grid's. The last stamp that the old grid has accepted was lost with it.

## The first fix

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

## What remained, and why no grid can cure it alone

A call with an identity of three parts, or with the era 0, still runs again if its stamp is later than both the restoring machine's clock and the new nodes' when the wait ends. The Go and TypeScript clients send the era 0 only until a service has first answered them.

Take a second run with right clocks, in which the old grid stopped earlier, and a client sends the same bytes as a fresh call. The new grid sees the same backup, clocks and request in both runs. So it either runs the lost call, or refuses the fresh one.
The skew has no bound, so that holds at any time after the restore. To be safe, a restored grid would have to refuse all such calls for ever. No client with three parts could then use it, and any other would lose its first call's outcome whenever one answer is lost.

**What was rejected.**

- Refusing a backup from the future, or waiting for its time without a bound. The old grid's clocks may have been the wrong ones, and its only backup would then be of no use. `restore` warns, and waits up to a minute more.
- Asking the old grid. A backup has neither its addresses nor its keys, and silence doesn't say for how long it has been down.

## The tests

In `sim`, these fail without the fix: `TestALostCallExpiresThoughNoWaitWasGivenTooSoon`, `TestALostCallWithAnEraNeverRunsHoweverSlowTheNewClocksAre` and `TestTwoGridsFromOneBackupTakeNoneOfEachOthersEras`.
`TestALostCallDoesNotRunAfterARestoreThatDidNotWait` runs on real processes. `TestARestoredGroupHeedsOnlyTheNewsOfItsOwnGrid`, in `machine`, holds the rule about old news.

## The second fix: an operator vouches for the clocks

The grid can't tell the two runs apart, but its operator can. So a restored grid, or a revived service, runs no call without an era until somebody has said that the clocks are right.

A restore and a revival are now one thing, a *loss* ([`machine/losses.go`](../../internal/statemachine/machine/losses.go)): a series of eras, a time, and whether that time has been vouched for.
The registry keeps the list and sends it to every group. One rule reads it ([`host/sessions/losses.go`](../../internal/statemachine/host/sessions/losses.go)):
a call with an era runs only if that is of the service's series. A call with none runs only if the time has been vouched for, and its stamp is over a minute later.

A revival had the same hole, and also for calls *with* an era: it refused only stamps up to its heir's clock and a minute. It now begins a series of its own.

`trust-clocks` dates a loss anew: the time that is vouched for, less the registry's steady time since the loss. That errs on the late side. It takes the later of the operator's clock and the grid's, so one right clock is enough.

**What went.** The wait that grew with how far the backup seemed to be in the future. The check of `--no-wait` against the times of the place's files ([P1444](P1444-no-wait-after-a-slow-backup.md)). The second date by each group's own clock.
The rule that a restore is heeded only for 5 minutes, so that a wrong clock does no lasting harm: `trust-clocks` now mends that. And the revived service's span of forgotten stamps.
The minute itself stays. It is no guess, but the most that a stamp may be ahead. A restore that nobody vouches for doesn't wait.

| other options | why not |
|---|---|
| Keep the distrust in each revived service's head | It changes a stored record, and `trust-clocks` would have to call each service. A restore would still need the other way |
| One flag for all revived services | A second revival would stop calls to the services of the first |
| Date the loss at the moment of `trust-clocks` | Calls would expire for a minute more, even a day after the restore |
| `trust-clocks` refuses without a terminal or a flag | It has no other purpose, so to run it is the word. On a terminal it still asks |

**What it costs.** A script that restores or revives must add `--clocks-are-right`, if any client sends identities of three parts. A revived service's eras take about 3 more bytes.
A lost call whose stamp is before a restore is still told plain `expired`, and any other `stale_era`. That choice goes by the clocks, but both answers are true.

**What is left.** A wrong word. `restore` catches only a backup from the future. A grid that an earlier release restored or revived goes on trusting its clocks.
The stand-in for a *deleted* service of a dead group had the same hole: [L2200](L2200-a-stand-in-went-by-its-heirs-clock.md).

**The tests.** In `sim`: `TestALostCallExpiresThoughAllNewClocksAreSlow`, which was expected to fail, and those of `vouching_test.go`. On real processes: `trust_clocks_test.go`.
