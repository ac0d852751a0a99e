# L1642: a busy group's pauses looked like work, and used up a deferred reply

**Found by** a model that tested [L18's last fix](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-other-groups), and had written none of the code.

**How it showed.** On real processes, a callee's group was busy, and was stopped for 0.25 s in each 0.45 s. "No reply" came after 132 s, in which that group had been up for 59 s. That was in two runs. A third, on shared cores, did not show it.

**The cause.** That fix names no hitch if the log shows work for the time by which a pulse is late. But a leader timed its work by the clock, so a pause within an entry was logged as work. So was an estimate of the reads that its cache had spared it.

**The fix** (`process/idle.go`). While a leader applies an entry, it reads its process's CPU time every 20 ms. It logs the time in which that stood still (`idle_micros`), and only the rest counts as work.
That covers a wait for the disk too.

| option | |
|---|---|
| Name the spans that may have been work, but only to callers | The first fix, now removed. It left out groups two calls away, and call backs. |
| Name them in the roll call too | Not built. One tenant's long handlers would delay every forgotten reply in the grid, with no fault. |
| Pass them up chains of calls | Not built. Each hop must lose some time, or a circle keeps a span up for ever. |
| Read the CPU time only at an entry's ends | Not built. The time of several threads would hide the pause. |

**What it costs.** A leader sets a timer for each entry, and makes up to 100 more system calls a second. Entries have one more figure.
A group with long entries on a crowded machine, or with slow reads, now names hitches, which delay "no reply" in the whole grid.

**The tests.** `TestShortPausesOfABusyGroupDoNotUseUpTheTimeForAReply`, on real processes, got "no reply" after 151 s without the fix, and none in its 160 s with it (one run each).
`TestABusyGroupsHitchesDoNotUseUpTheTimeForAReply`, in `host`, replaces two tests whose leader logged its pauses as work. `process/idle_test.go` stops a real process.
