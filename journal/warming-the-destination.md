# Giving a service its cache without holding up calls

**The problem.** With the new transfer nothing warmed the destination but the mirror's last second of writes. I had reckoned that this
would do: a fresh copy lies in Pebble's last level, so I expected a miss to cost 6 to 8 µs, and a third of a core for the hottest
service. That was wrong. `draw haul 5` (381 MiB of 150 B values, 26,000 uniform writes a second) fell behind as soon as it had moved, and
its stalls named the cause: `mailbox 1/1, behind earlier messages`.

Each figure is one run on a 32-core EPYC machine, with the workload cut to about 20 s.

| | stall, `haul 5` | |
|---|---|---|
| no warming | 55 ms | the traffic ended 3 s after the move, so this may flatter it |
| the store's prefetcher, which was built for restarts, and so came on by itself | 1,264 and 1,242 ms | it adds pages of 1 MiB on the lane that runs calls, 16 at a time. In `crowd 2`: 349 ms, of which 103 were `apply, behind the prefetcher` |
| **a cache that the intake fills, adopted in one step** | 40 and 39 ms | |

**Options that were not built.**

- *Warm on the machine lane in small slices*, as the old design did. A key costs 0.5 to 1 µs there, with its page faults, so 2.6 million
  keys are two seconds of that lane whatever the slices. Later rounds would have to correct those keys there too.
- *A read-only layer under the cache*, built from the verification's scan. Every write would have to invalidate it, and a key that is
  used would be held twice, so a 400 MiB service would not fit in 512.

**The choice.** The intake owns a whole `cache`, and writes each page to it as it does to its table. So it is always a subset of the disk, and
nothing needs invalidating: the machine lane has not touched the space yet. When the copy is done, that lane adopts it as one more
part of the store (`store/warm.go`). It goes when its space is dropped, or when it has been evicted to nothing.

**What it costs.** In a profile of a whole machine during `crowd 2`, warming took about 2.5 of the 10 cores that the moves used. Four fifths
of that was the kernel clearing new pages, which is slow in a virtual machine. So that is done on another lane, and a service that spends
under 1% of a core for each 100 MiB isn't warmed.

**Mistakes.** The limit of half the cache was first for each intake, so two could have taken all of it; a second reader found that.
Records over 64 KiB were in Go's heap, where the collector lets as much garbage gather again: `haul 1` peaked at 1,529 and 1,422 MiB. They are now mapped.

## Only the leader

In a profile of `haul 8004`, filling seven caches took 3.1 of the copy's 11 cores. But no call waits for a follower's misses: it applies the leader's recorded writes without reading, and runs handlers only
in its turn as the verifier. So only the replica that leads when the copy begins fills a cache now. `haul 5` then stalled for 38 ms in two runs, and the machine's load was back at its old level 5 s after the move.
A follower reads the service in only if it is more than half busy, or its group is behind.

The price is that a successor, elected soon after a move, starts with a cold cache, as after a restart. That has not been timed.
