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

**On disks that do give the space back** it could still happen, and did with 272 and 350 calls in `TestTwoFullGroupsDrainWhateverEachHasForTheOther`. Old tables are compacted there only under 544 KiB, and a real store doesn't compact on demand either.
The refusing groups had 544 and 588 KiB, and asked for 700 and 620: the 320 that small outcomes must leave, and twice the size of their records. They took nothing, so they wrote nothing, and no compaction ever came.
But it is the slice that is in the log, and the records are written once. A group with half of its reserve now counts a slice that has waited for 5 s in that way (`fitsLeast`).
Of 404 runs, with 272, 310, 350 and 390 calls and the seeds 270 to 370:

| build | stood still so | otherwise |
|---|---|---|
| 7eb1bd77 | 4 | 1 |
| 59928a7c | 8 | 1 |
| with `fitsLeast` | 0 | 1 |

Those counts are too small to blame a change between the first two. Outcomes whose records take over 224 KiB, which is over 400 calls here, can still fall in the gap.
The other case is 390 calls with seed 366, and is not mended: the refusing group's checkpoint waits for space, with 533 KiB of live tables and 183 of log. Why it isn't cut again was not traced.

**The test.** `TestTwoFullGroupsDrainThoughTheirDisksFreeNoOldTable`, in `sim`, is expected to fail.

**Found by** the developer who fixed S29, in sweeps of its scenario.
