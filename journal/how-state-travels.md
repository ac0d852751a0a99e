# How a service's state travels

**The problem.** The freeze took a few milliseconds, and yet moves stalled: 745 ms for [`scattered`](../workloads/scattered.toml), and 12 s for 1.5 GiB
with each replica on its own machine (`367d431`). The source kept a journal of the *keys* that changed during the bulk copy. Each was then read on 14 replicas, on the
thread that runs calls: for its value at the source, and for its old digest at the destination. Such a read costs 14 to 18 µs, and sorting the same key into a table 1.1.
The longer the copy took the more keys there were, and when the journal fell behind, the service was slowed.

So the rule is that **the threads that run calls work for a move in proportion to one entry's writes**, never to the state or to the copy's time.

## The designs

**A mirror from the start** (`33db39a`, removed in `7f85864`). From the move's first entry, the source records each write with its value. The destination
applies these on top of one fuzzy copy, without reading anything. It is the simplest: one pass, and nothing to converge. But every write made during the copy
waits in the source's store, and then passes through two logs and 14 machine lanes, however often its key was rewritten. That breaks the rule: the work grows with the copy's time.
What was built is the second design with its rounds turned off. A stream of writes that bypasses the logs was not built.

**Rounds of sorted files, and then a late mirror.** A checkpoint already writes just what has changed since the last, sorted. A hard link keeps that table
([`store/increment.go`](../internal/storage/store/increment.go)), so tracking a service writes nothing twice. The destination's replicas pull the base and then these, a key only once in
each round, and the mirror covers only the last round.

I first meant an entry of the log to name a cut, at which all replicas would make a checkpoint, so that each could give the same pages. That is not needed. A page may be of any
index, as long as the next round starts from the *oldest* of them and the mirror is replayed past the *newest*. So any replica can serve any page with no agreement, and a copy resumes anywhere.

**A store for each large service** was not built. A group's checkpoint would have to be atomic across stores, a service would have to change stores as it grows,
and each replica's files differ, so a copy of files could not resume from another replica.

## The numbers

One run each, on a quiet 32-core Xeon, with seeds that had not been used before. The mirror is `33db39a` and the rounds `0576c0d`, which also has a few later changes, one of them to pacing.

| workload | design | stall | time to move | bystanders' p99 | largest replica |
|---|---|---|---|---|---|
| `haul 8007`: 326 MiB of 2 KiB values | mirror | 96 ms | 10.2 s | 5.1× | 874 MiB |
| | rounds | **75 ms** | **5.3 s** | **4.3×** | **723 MiB** |
| `haul 8004`: 1.3 GiB of 400 B values | mirror | **151 ms** | **24.4 s** | **5.1×** | 978 MiB |
| | rounds | 821 ms | 36.6 s | 22× | **905 MiB** |

I had expected rounds to gain most on the larger service, and there they lost. Of their stall, 575 ms were the source's leader waiting for a majority to apply earlier entries.
The cause was [the scan's use of the block cache](reading-past-the-block-cache.md), which both designs share, and without it rounds move that service in 15.8 s, with a stall of 85 ms.
With that mended, `haul 9102` (365 MiB of 400 B values) gave 96 ms, 7.1 s and 2.1× by rounds, and 120 ms, 9.6 s and 4.0× by the mirror, in one run each of `e82e8fc`.

**The choice** is rounds for a service above 32 MiB, and the mirror alone below, where the copy is too short for a backlog to matter. It was made on the rule above, before these runs.
Rounds have won two of the three comparisons, and the third had that fault. One limit, `Move.RoundsAboveBytes`, switches between the two, so the comparison is cheap to repeat.

## Verifying without reading on the way

Each batch of the mirror says what it adds to the digest, so the destination's digest is only a claim. Every replica checks that claim once, by a scan in the background.
At first that scan needed a checkpoint, so that the disk had all the batches (`6f8f9d3`). In `crowd` that made 8 checkpoints in 1.6 s. Now the unwritten batches are laid over a
snapshot instead (`8110560`).

## Every move ends

Rounds go on only while each halves what is left. After that the mirror takes over, and there a service earns credit for three quarters of the bytes that are sent, on top of
32 MiB to start with. Only one that has spent its credit is slowed. That bounds the backlog whatever the rhythm of its writes, which the old test of "is it shrinking just now" did not.

## What went wrong

- A key that was made and deleted between two checkpoints of one replica left no tombstone there, though another replica's checkpoint had served it. Tracked spaces now keep such deletions.
- Neighbours' mirrors could take the whole window toward a destination, and starve one move.
- I expected a fresh copy to need no cache, and [it does](warming-the-destination.md).
- I expected the stall to go with the reads. It shrank for some workloads and not for others: copies compete with calls [for CPUs and the disk](pacing-copies.md), and [the targets are missed](earlier-figures.md#moves-by-rounds).

## What is left

- The mirror charges for every write, even to the same key, and a small service's backlog grows while its move is paused.
- **The mirror can tip a leader that is nearly full.** In `haul 9111` (1.4 GiB of 2 KiB values, 11,500 scattered writes a second) misses keep the source's leader 70% busy, and 79% during the rounds. In the
  last seconds, with 24 MiB a second to record, store and send as well, it was over 90% busy, and calls waited for 729 ms. I suspected the postponed compactions, but without them it was 1,741 ms. A miss costs 20 µs
  on that machine under 6 checkpoints and 26 under 13, so fewer of those would not mend it either. The cure is probably for followers to send the mirror, outside the logs.
