# P2660: a simulated backup had a timeout on the real clock

**How it showed.** `TestASeedReplaysExactly` failed in CI: seed 1034 ran in two ways. Only the simulation was affected, and no replica diverged.

**The cause.** After a cut that has failed, a backup tells each group to let its clients' answers go, and gives that 3 s in all. Those were real seconds, also in a simulation.
In seed 1034 one group has no power just then, so the backup waits for its leader for about a simulated second. In a crowded process that took more than three real ones, and the remaining groups were not told.

| runs of seed 1034 | with another trace |
|---|---|
| each in a process of its own, up to 12 on two cores | 0 of 46 |
| with compactions off, or a threshold of 2 | 0 of 50 |
| 24 at once in one process, on six cores, with many collections | 5 of 48 |
| 10 at once in one process, beside 10 other seeds, on two cores | 10 of 10 |

**Wrong guesses.** The seed damages tables twice, so [Pebble's goroutines](../replays.md) were suspected first, and then buffers that the runs of one process share. A log with the trace on each line showed the place.

**The fix.** A backup takes the timeouts of its requests to the grid from `Options.WithTimeout`, and the simulation gives it none: a simulated backup has an end of its own.
A timeout on the simulated clock would be closer to the product, but could change the course of other seeds. So no seed reaches that timeout.

**The whole kind.** The other uses of the real clock in taking a backup were read. They pace reads, which a simulated backup doesn't do, or bound the removal of its mark and its objects, during which no simulated time passes.

**The test.** Every simulated backup now fails its run if it asks a replica with a deadline on the real clock.
