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
