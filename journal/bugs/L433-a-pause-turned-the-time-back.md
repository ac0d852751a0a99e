# L433: a pause of a leader turned its group's time back, and calls ran after their deadlines

**How it showed.** A leader was paused 40 times for 250 ms, and all clocks were right. Of 4,767 calls that were sent 50 to 1,000 ms after their deadlines, 35 ran.

**The cause.** A leader took each follower's reading of its clock to be as new as the moment when it read it. Those that had waited in the socket were early by the pause, and the log's wall time followed them, until the next ones came. A slow link did the same.

**The fix** ([`replica/wall.go`](../../internal/replica/clocks/wall.go)). A reading bounds the follower's clock from below. The same report has that follower's steady time, which lags the leader's, so the difference of the two bounds it from above, however long the report took.
The reading counts as the time between those bounds that is nearest to the log's. So the time goes back only as far as clocks show that it is ahead.

**The test.** `TestAPauseOfTheLeaderDoesNotTurnTheTimeBack`, in `internal/testing/sim`. In the finder's case, none of 4,912 calls ran.

**What it costs.** A time that is ahead by less than the followers' least delay in applying an entry is not corrected. No format changes.

**What is left.** After a whole group has been down, its time is only as good as the first readings, and is early by their delay until the next. A call's beginning is judged by its entry's stamp, so a pause between that and its handler is not seen.

**Attacked.** The first fix fell back to the lower bound once the log's time was above the upper. So a pause just after a correction of 3 ms still had late calls run. That is mended, and the test has both cases.

**Attacked again.** With the mend, on real processes, no late call ran under pauses, elections and restarts, and clocks that were wrong by 5 s and by an hour were followed and corrected.

**Found by** a model that had written none of the code, on real processes.
