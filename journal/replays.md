# Keeping real time out of a seed

**The problem.** [The simulation](simulation.md) runs the real Pebble, which compacts on goroutines of its own. Whatever depends on a store's tables, and not on its pairs, can make a seed run in two ways.
Seed 1062 did, in 9 of 110 runs: a scrub read 64 KiB of *tables* in each step.

| option | |
|---|---|
| Draw no step under 512 KiB | Tried first. A larger copy would do the same, and seeds seldom scrubbed in several steps. |
| Wait for Pebble after each ingest | No crash would fall in a compaction any more. |
| Step through the keys | Each block would be decoded, where a scrub only checks its checksum. |
| **The size of the copy's pairs gives the number of steps, and each reads its share of the tables** | Chosen: [`store/scrub.go`](../internal/storage/store/scrub.go). |

A step always read two whole tables, of up to 32 MiB each. So `ScrubStepBytes` went from 1 to 32 MiB, or a large copy would take thousands of empty steps. Seeds draw it from 4 KiB.

## The search for other ways

To repeat a run finds such a fault only by luck. So every scenario was run with compactions off, and again with a threshold of 2 in place of 16, and the traces were compared.
Of 804, only the cases of three tests differed. Two flip a bit in the middle of each table of a copy. The third unpacks one disk over another, where the random numbers of the files decide which manifest wins.

| three or more runs of those tests, on crowded cores | cases that ran in two ways |
|---|---|
| as they were | 5 |
| with a wait for compactions after each step | 3: Pebble also reads its tables' statistics in the background, and the numbers were still random |
| in lockstep: that wait after each change, no statistics, and numbers from the seed | 0, in eight runs |

So the scenarios that damage part of a table, or mix disks, use `store.Options.Lockstep`. Seeds and all other scenarios still let Pebble run beside them.
100 ordinary seeds, 30 wide ones and 20 with rollouts each had the same trace under both settings.

Two things still depend on tables, at sizes that seeds don't have: the ends of a copy's stripes above 4 MiB, and the parts of a backup above 8 MiB.
