# Staged moves at their two ends

**The problem.** An overloaded group suffers for as long as a copy takes, and no copy of 4 GB takes a second. So the copy is made before the order.

## Keeping it fresh

| | |
|---|---|
| A mirror that runs for ever | Finishing would be one freeze. But every write would pass through two logs, and the service could be slowed for a move that nobody has ordered. Not built. |
| Rounds from ordinary checkpoints alone | They cost the source no extra checkpoint. But up to 32 MiB may be unwritten at the order: writing that took 0.3 to 0.6 s, and fetching it 0.6 s. Raising `Transfer.UnwrittenBytes` gives this design. |
| **A round each second, with a checkpoint once 8 MiB are unwritten** | Chosen. The same two steps took 0.1 and 0.2 s. A group that writes little makes no extra checkpoint. |

## Verifying it with no mirror

No digest comes through the log before the mirror. But each checkpoint holds each service's total, and a round whose pages are all of one checkpoint leaves the copy exactly in that state. So the
[kept sum](verify-first.md) is compared after every such round. I had overlooked that a slow round meets newer checkpoints, and would never be exact: its later pages now stop at the index of its first.

A replica begins a copy again if it differs, or if no sender still has the changes. After three failures in a row it rests for a minute, and if a majority does, the move is aborted. Its blocks are read at most once a minute, for a sixtieth of the time.
The check against the log's digest still comes when the move is finished, so no promise rests on any of this.

## Giving way

A staged copy binds nobody, so it holds back no log. A replica erases its own when its disk is low, which is one reserve before services may no longer grow, and either group drops the move when a majority's disks are.
Staged copies take at most a quarter of the cache for values, half of that only for keys that the service has written since. Their summaries have the usual bound. Keys that are only read are not known to be hot.

## What it costs a group that never gets hot

A service of 512 MiB whose 2 KiB values are rewritten all over at 6 MiB/s, beside 2,000 other calls a second. Two groups of three, on 4 cores of a busy machine, in memory; three runs of each, alternately.

| cores, for all three replicas | not staged | staged |
|---|---|---|
| the source | 0.88; 0.73; 0.64 | 1.00; 0.68; 0.95 |
| the destination | 0.70; 0.58; 0.51 | 1.11; 0.84; 1.06 |

That is about 0.04 of a core for each replica of the source, which is within the noise, and 0.14 for each of the destination. The waits varied too much on that machine to compare.
The destination's disks hold the copy. The source's hold its recent changes: as much as the service, but at least 64 MiB and at most 512.

## Results

`four-gigabytes --staged` on 32 cores that their host was starving, one run: the mirror lasted 394 ms, the freeze 8 ms, and the stall was 91 ms.
The move was done 1.4 s after the order, which **misses the target of 1 s**. The last second is [the reading after the takeover](verify-first.md#the-reading-after-the-takeover), by its speed in `BenchmarkCopy`.
