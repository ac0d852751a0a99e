# S832: a catch-up never ended on a slow link

**How it showed.** At 3 Mbit/s, a link carried 51 MiB for a state of 16, and the replica took none of it. In the simulation a move's copy failed in the same way.

**The cause.** After its small first page, a window asked for 13 MiB at once, and waited 4 s at most for a page. The pages that it gave up were still sent, and each new fetch waited behind them.

**The fix** (`transfer/link.go`). A window isn't silent while earlier pages keep coming from its sender. It waits twice as long as a large page has lately taken by itself. It opens by doubling, unless a page has come within 100 ms.
The same catch-up now takes 54 s and 19 MiB.

Opening a window by an estimate of the link's rate was tried first. A small page's time is mostly jitter, and `TestCopiesFillALongLink` failed.
And at first one slow page was believed. In wide seed 269 a replica then waited 40 s for each dead peer. So the wait is now 8 s at most after one such page, and doubles with each further one.

**What it costs.** A few more round trips at the start of a catch-up. On a slow link, a sender that falls silent is given up later. A page must still arrive within 40 s, which takes about 0.25 Mbit/s.

**The tests.** `sim`: `TestACopyEndsOnASlowLink`. `transfer`: `TestOnlyASeriesOfSlowPagesMakesTimeoutsLong`.

**Found by** a model that tested replication and had written none of the code.
