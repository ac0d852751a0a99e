# S1571: a slice of small outcomes doesn't fit a group whose disks free nothing

**Open.** Nothing is lost. It is what [S29](S29-two-full-groups-wait-for-each-other.md) has left, and has been seen only in the simulation.

**How it shows.** Two full groups have much waiting for each other, and their disks never get an old table's space back. With 12 of 79 sizes from 10 to 400 calls, a stream had not drained after a minute. Nine of those are from 350 to 390.

**The cause.** The leaders' figures were printed for five sizes, with a reserve of 1 MiB. In each, one group refused a slice of 32 to 41 kB of small outcomes. If all had to be kept they would take about 200 kB, which counts twice for the checkpoint.
That group had 290 to 650 kB, and such outcomes must leave 330. A slice is taken whole or not at all.

**What was tried.** Smaller slices, to use the space that four of the five still had. Of the same 79 sizes, in a later build:

| `SliceBytes` | not drained | which |
|---|---|---|
| 256 KiB, as it is | 9 | 60, 320, 360, 375 to 400 |
| 16 KiB | 10 | 95, 310, 330, 350, 370 to 390, 400 |
| 4 KiB | 11 | 95 to 105, 230, 250, 350, 375 to 390, 400 |

So the size of a slice was a wrong guess, and the change was not kept. Taking a part of a slice was not built, since it would do the same. An outcome may not be dropped, so no such rule could end every wait.

**With 270 calls** it depends on the seed: 5 of 60 stood still. So `TestTwoFullGroupsTakeTheLastOutcomesThatEachHasForTheOther` failed after a change of the election timeout, and passed again after others that mended nothing here.
In all five, the group that refused had 126 to 176 kB left, and was charged for about 880 kB of tables, of which 79 to 109 were live. All five drained once the disks gave that space back. On disks that do so from the start, all of 100 seeds drained.

`TestTwoFullGroupsTakeTheirLastOutcomesWithAnySeed` passed by the same luck: at b4b881b5 it failed for 2 of 24 other seeds, and later for 3 of its own, whose refusing groups had 70 to 140 kB left.
Its disks now give the space back too, and 96 of 96 seeds drain.

**The test.** `TestTwoFullGroupsDrainThoughTheirDisksFreeNoOldTable`, in `sim`, is expected to fail.

**Found by** the developer who fixed S29, in sweeps of its scenario.
