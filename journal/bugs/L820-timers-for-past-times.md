# L820: a timer that was set for a past time ran after later ones

**How it showed.** `open`, `pay` and `close`, set for 500, 400 and 300 ms ago, ran in the order of their names. After an outage, a ticker on a fixed schedule was passed by the timer that was to end it. D21 promises the order of their times.

**The cause.** A timer was stored with `max(at, now+1)`, so that one which sets itself can't use up an entry. That one figure did two jobs: its place in the order, and its earliest start.

**The fix** ([`timers/timers.go`](../../internal/statemachine/host/timers/timers.go)). A timer keeps both. A past one holds up those behind it until the next entry. A deferred reply is credited only with the wait since the timer was set.
The record has a second form, marked by a time of 0, which no earlier record can have. Stored timers are read as they were.

**Options.** Raising the service's `timersWait` needs no new field, but lets only one timer run in each entry, and credits a reply with time before its timer was set. A mark in memory for "set in this entry" differs after a restart.

**What it costs.** A chain of timers for a time long past now runs ahead of all others for as long as it lasts, as D21 says. A timer that keeps being set for 0 would starve them for ever. The first guard against that was too narrow: [S931](S931-a-timer-for-the-time-0-starves-others.md).

**The tests.** `TestTimersForPastTimesRunInTheirOrderAndInALaterEntry`, `TestAScheduleThatIsBehindIsNotPassedByALaterTimer`, and two that hold the dangers of the fix, in `host/timers_test.go`.

**Found by** a model that tested services and had written none of the code, on real processes.
