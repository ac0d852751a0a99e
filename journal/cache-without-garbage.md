# A cache without garbage

**The problem.** The store, its cache and digests took 19.3 µs of a call over all replicas. A profile had half of that in `find`, waiting for memory. Each short-lived key left a tombstone,
and each value that grew left its old record, so the cache and its index filled with garbage however little was stored.

## The common path

- **The tombstone of a key that never reached the disk is dropped.** Doing that always would make each use of a lock's key read the disk, so a key that comes back keeps it.
  It also lets a prefetch bring back a deleted value, unless it counts as an eviction: `TestAPrefetchDoesNotBringBackAKeyWhoseTombstoneWasForgotten`.
- **A dead record's place is used again,** by the next of its size.
- **`Old` and `Set` were not joined.** The host must see the old sum before it allows a write. The cache remembers its last look-up instead, and a record keeps its digest.

Together, in the host's `BenchmarkThroughput` with a native guest, on a busy Xeon, these took a call on one replica from 5.37, 5.34 and 5.49 µs to 4.95, 5.19 and 5.09. They were not timed one by one.
In [runs of the whole grid](cheaper-metering.md#what-each-change-gained) the largest replica took a third less memory.

## Other sizes

`BenchmarkWalk` and `BenchmarkSizes`, with a cache of 64 MiB. Single runs on a busy Xeon, with the files in the system's cache. A write includes its share of waiting for checkpoints.

| µs for a read; a write | 16 MiB of state | 256 MiB |
|---|---|---|
| 1 KiB | 0.4; 1.3 | 12; 5.6 |
| 16 KiB | 2.1; 6.4 | 19; 42 |
| 128 KiB | 14; 55 | 201; 319 |
| 1 MiB | 120; 592 | 1,580; 2,273 |

A timer that sets itself again takes the host 2.0 µs, or 2.6 in a service that has 200.

**The worst gap was a scan: 13.9 µs for each key,** which is priced at 5. A handler's `next` is a scan of one pair, and each made Pebble seek in every overlapping table.
A scan that goes on from the last now steps ([`cursor.go`](../internal/storage/store/cursor.go)), and takes 1.3 µs.

The next was large values. A sweep copied each that stayed, into memory fresh from the system. Such a record now goes to the queue's tail where it lies, and the last four mappings are used again.
In the larger state a read of 128 KiB then took 87 µs, and one of 1 MiB 532. Writes gained nothing.

**Not done.** The first write of a new key asks Pebble for its old value, which takes 4 µs or more. Checkpoints are as they were: 3% of a replica's time, shared between sorting and Pebble's writer.

## Open files

In a soak a replica's open files rose from 125 to 284. The guess was Pebble's tables, and it was mostly wrong. In seven minutes of moves they went up and down between 31 and 104,
since small ones are merged when 500 have gathered, if not before. What rose steadily, from 10 to 146, were the files from which a lane reads its threads' delays. A background lane
ends its thread, and nothing closed that thread's file. Now the next new thread does.

The wrong guess found a second leak. Pebble merges only tables that overlap, so 2,000 checkpoints of one space that only appends left 2,001 tables. Every eighth small checkpoint now reaches back to
the start of its first space, with a tombstone. Pebble keeps at most 16,384 tables open, and each module has two files.
