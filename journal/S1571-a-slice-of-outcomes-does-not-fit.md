# S1571: a slice of small outcomes doesn't fit a group whose disks free nothing

**Open.** Nothing is lost. It is what [S29](S29-two-full-groups-wait-for-each-other.md) has left, and has been seen only in the simulation.

**How it shows.** Two full groups have much waiting for each other, and their disks never get an old table's space back. With 12 of 79 sizes from 10 to 400 calls, a stream had not drained after a minute. Nine of those are from 350 to 390.

**The cause.** The leaders' figures were printed for five sizes, with a reserve of 1 MiB. In each, one group refused a slice of 32 to 41 kB of small outcomes. If all had to be kept they would take about 200 kB, which counts twice for the checkpoint.
That group had 290 to 650 kB, and such outcomes must leave 330. A slice is taken whole or not at all.

**A way to mend it.** No fix has been tried. Smaller slices, or taking a part of one, would use the space that four of the five still had. That would not end every such wait, since an outcome may not be dropped.

**The test.** `TestTwoFullGroupsDrainThoughTheirDisksFreeNoOldTable`, in `sim`, is expected to fail.

**Found by** the developer who fixed S29, in sweeps of its scenario.
