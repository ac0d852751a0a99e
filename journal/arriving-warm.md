# Arriving warm, and background work that kept the core

**The problem.** In `lumpy-order` two groups swap most of their services. Seconds after the order had ended, a burst of scattered writes still had a p99 of 60 to 185 ms, where the control's was 8.
And on a shared disk, stalls were 137 to 398 ms above the control's.

**How it was measured.** Groups of 3 with one core for each replica, 30 s of traffic, data in memory. `perf` sampled the replicas 2,000 times a second, and each sample was given to one kind of work.
The machine was shared: the same build's order took from 8 to 18 s, and the p99 *before* the order was from 6 to 42 ms. So CPU times say more here than waits do.

## Where the time went

Percent of a leader's core, before these changes. One run, and the mean of the two leaders.

| | before the order | its seconds 3 to 5 | after it | a burst of scattered writes, after it |
|---|---|---|---|---|
| handlers and the rest of entries | 19 to 22 | 20 to 26 | 16 to 24 | 16 to 17 |
| **reading the disk, within entries** | 0 | 3 to 4 | 3 to 7 | **19 to 31** |
| **making room in the cache, within entries** | 0 | 5 to 14 | 0 | 0 |
| taking pages in | 0 | 11 to 12 | 0 | 0 |
| compactions | 0 | 0 | 0 to 17 | 9 |
| all | 64 to 69 | 90 | 60 to 80 | 72 to 77 |

The limit for the two bold rows is 0: each group ends with as much state as it began with, about 450 MiB in the cache's 512, and the control fits. There were four causes.

1. **What had left kept its room.** The cache evicts by age, so arrivals pushed out services that stayed, or that had yet to leave.
2. **An idle service was not cached.** Two services of 600,000 keys had 350 calls a second each when they moved, and 15,000 writes a second in a burst.
3. **Values of 96 KiB were kept as long as those of 48 bytes,** though a miss costs either about the same, and the first take a thousand times the room.
4. **The cache didn't know which keys an arrival lacks.** So [a new key](new-keys.md) searched the disk, and listed 256 others.

## What each change gains

Milliseconds of a leader's CPU time, in the 22 s from the order on. Each figure is one run.

| | reading the disk | making room: within entries | between them |
|---|---|---|---|
| before | 723; 744; 592 | 528; 432; 378 | |
| **all four** | **0; 0; 0** | **66; 47; 23** | 428; 413; 299 |
| without sweeping what has left first (`store/unused.go`) | 794 | 100 | 14 |
| without caching an idle service that fits (`CacheIfSpare`) | 226 | 55 | 380 |
| without evicting large values first (`smallLaps`) | 278 | 266 | 296 |
| without knowing an arrival's keys (`KnownEmpty`, `Ingest.Warm`) | 363 | 58 | 374 |

An idle service takes only room that is free, unused or held by large values. So a drain of many idle services doesn't flush its destination's cache.

| not chosen | why not |
|---|---|
| A cache of 1.5 GiB, and every copy cached | It was run to find the limit: the burst's p99 was 16 and 10 ms. But the replica took 1,316 MiB. |
| Evict a service's records in the entry in which it leaves | 1.2 million records take over 150 ms. |
| Walk through all chunks to find unused records | Reckoned at 15 to 20 ms for each walk, and services leave throughout an order. Eight samples for each chunk cost one store when a record is made. |
| Read a service in after its takeover | The prefetcher does that on the lane that runs calls, and only once the burst has begun to miss. |
| Have the source say what it has cached | It is the true rule, but a follower's cache answers, and it needs a message. Whether the service fits is a good guess at that. |

## Work that gave no turn

On one core, [background work](background-turns.md) must give calls a turn every 100 µs or so. Go's execution traces and the samples showed these, which didn't.

| what | its longest run, ms | now |
|---|---|---|
| a compaction that passes through dropped spaces, and so writes nothing | 17.6 and 11.0, on two replicas | It gives turns as it reads: 2.9 and 8.6. Runs over 2 ms took 7 and 19 ms in all, in place of 72 and 61. |
| sorting a moving service's unwritten changes | 20 | turns |
| clearing the index for 600,000 arriving keys | 16 | a turn for each shard |
| the filter at the end of a table with as many | 8.0 and 13.7 | `sst/filter.go` builds the same bytes in turns. The longest runs of a copy's lane were then 2.5 and 4.3. |
| reading the timeline, for the receipts of an order's moves | about 2, and 5% of a leader for seconds | a turn for each block |
| Pebble measuring what deleted ranges cover | 6 to 8 | 16 ranges for small spaces in a checkpoint, not 128: 4 to 5. It can't be given turns, and its total did not clearly fall. |

[A turn at every read](tracing-an-order.md#not-built) had been rejected, because an entry may wait for the block that another goroutine is reading. A compaction's reads are not shared so.
But Pebble also reopens a table for any long scan, and a handler would then wait for itself. So scans now read ahead by the system's call, and have no buffer of ours.

## Results, and what they cost

The builds took turns, with a new seed for each pair. The host's speed changed more from run to run than the builds differ, so only the first row is clear of that.

| `lumpy-order` | before | after |
|---|---|---|
| p99 of the worse second of the burst after the order, ms | 103; 123; 138 | 29; 8; 40 |
| stall, ms | 195; 135; 242 | 148; 124; 134 |
| the control's | | 54; 40; 60 |
| bystanders' p99 | 4.5×; 6.3×; 4.6× | 3.6×; 7.3×; 3.2× |
| the order, s | 15.8; 14.1; 15.1 | 13.2; 6.7; 18.4 |
| CPU time for a call, with the order's, µs | 235; 216; 225 | 231; 190; 235 |
| largest replica, MiB | 891; 918; 917 | 874; 838; 869 |

**The targets are missed:** the stall is 73 to 94 ms above the control's, and not 25. On the disk, in one run, it was 147 ms against 104. In three earlier pairs, under `perf`, the stall was 188, 200 and 254 ms before, and 215, 175 and 140 after.

In two pairs of `busy-order` the stall went from 70 and 59 ms to 49 and 40, the order from 7.7 and 8.9 s to 8.2 and 7.2, and the largest replica from 814 and 794 MiB to 792 and 702.

- Sweeping between entries takes 0.3 to 0.4 s of the idle time of such an order, and caching what is idle about 0.2.
- A long scan through Pebble, as for a catch-up of a whole store, read 383, 336 and 399 MB/s, where it had read 412, 384 and 396.

## The disk

**The flushes of 130 to 440 ms did not show.** A probe overwrote 4 KiB durably every 10 ms.

| beside | written, MiB/s | the probe's longest wait, ms |
|---|---|---|
| the order, with groups of 3 | up to 594 | 9 |
| the order, with groups of 7 on 12 cores, which were the limit | up to 862 | 17 |
| 14 writers that work as copies do, for 14 s | 1,120 | 20 |
| the order, with 8 such writers before and during it | up to 1,702 | 9 |

In a trace of two leaders on that disk, the lane that applies entries never waited 4 ms for a lock or in a system call.

So a full disk was modelled in a patched build: one queue for all processes, which takes 220 MiB/s from the order's third second on. That is the [505 MiB/s](tables-in-one-pass.md#the-disks-own-limit) of groups of 7, for groups of 3.
The queue never held more than 13 ms, and the order took 24.6 s. But a call crosses many flushes, and two waited 88 and 83 ms for them in all.
So a disk that is only full explains such waits for a call, and not for one flush. What is in that queue is what copies keep in flight, 512 KiB each. Less would shorten it in proportion, and slow a copy on a disk with a long latency. That was not built.

## What stands in the way

- **The order's first second** has the longest wait in nearly every run, and none of this changes it. It has no misses. From 0.1 to 0.3 s after the order a leader's core was 81 to 99% busy, in one run.
  Scanning services that go through the log took 9 to 13%, and taking them in 4 to 10. Collections took 6 to 12, and the thread that touches fresh memory 7 to 12, despite its low priority.
- **Collections** come three times in the order's first 0.6 s, and take 2 to 4% of a leader from then on. One call's allocation was made to help for 6 to 10 ms.
- **A sender** still has runs of 8 to 11 ms, in opening tables and in `searchSplit`, and copies a service's unwritten changes for up to 6 ms between two entries.
- **The bystanders' ratio.** While only copies run, the median call still takes about twice as long as before the order, with no miss and the core 85 to 90% busy.

## Wrong guesses

- That wake-ups of quiet services meet cold instances or records. No such work showed in the samples. What they met was the first write of a new key.
- That the unsent ends of many small tables, flushed 32 at a time, make the long flushes. They were at most 19 MiB in a second, for six replicas.
- That idle arrivals could be allowed as many bytes as large values hold. Some of those never go, and the allowance then never ended: in a test half of the small values were evicted. It now ends when a sweep takes anything else.
