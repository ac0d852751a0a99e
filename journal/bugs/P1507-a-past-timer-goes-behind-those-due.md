# P1507: a timer for a past time went behind those that were due

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** A and B are due together, and A's handler sets X for a time before both. They ran as A, B, X. D21 first promised A, X, B.

**The cause.** Strict order was built, and [undone](S931-a-timer-for-the-time-0-starves-others.md). A timer that keeps being set for the time 0 is always the earliest, so no other would ever run, which D21 forbids too.
The fix for that sent every past timer behind those that were due, though almost none of them could starve anything.

**The fix** ([`timers/passing.go`](../../internal/statemachine/host/timers/passing.go)). A past timer takes its place by its time. A service remembers the names that have done so since it last ran an ordinary timer.
Only a name that comes again, or the 33rd, counts as set for the present. The list is saved with the group and not under the service's digest, so no record changes. A move empties it, which lets each name pass once more.
Two earlier special cases are gone: the count of queued timers ([L1031](L1031-a-queued-timer-beside-batches.md)), and a queued schedule's place ([L1421](L1421-a-queued-schedule-lost-its-place.md)). Their tests pass unchanged.

**Options,** by reasoning; only the last was built.

| rule | why not |
|---|---|
| A due timer may be passed for a second | After an outage every timer is older than that, and the order is lost just when most timers are in the past |
| It may be passed 32 times, whatever the names | A timer that polls at the time 0, which is the commonest use, would make every other timer 32 entries late |
| Only times that go on rising may pass | A chain of three timers for the time 0 would lose its order |
| Each name once, and 32 names | chosen |

**What is left.** Order and freedom from starvation can't both hold without a bound. D21 states it.

**The tests** are in `host/past_timer_test.go`. One case of `TestTheSDKCasesOnAGrid` had the old order as its expected result, and now has the order of the times.
