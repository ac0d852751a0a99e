# L1010: past timers that two handlers had queued ran in neither order

**How it showed.** While another timer was due, one handler set `a` for 900 ms ago. The next set `b` and `c` for 600 and 300 ms ago. They ran as b, a, c.

**The cause** was the first fix of [S931](S931-a-timer-for-the-time-0-starves-others.md), which no release had. Each handler counted its timers' places back from the same moment.

**The fix** ([`timers/timers.go`](../../internal/statemachine/host/timers/timers.go)). All that one entry queues have one place, and their own times break the tie. Once one is queued, so are the entry's later ones. **It costs** 8 bytes of memory for each timer.

**The test.** `TestPastTimersOfOneEntrysHandlersRunInTheirOrder`, in `host`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
