# The write-back cache

Every handler reads and writes through the cache, on every replica. Pebble answers a read in 2.5 µs
when a key is absent and 14 µs when it is present (store-tuning.md), so the working set has to be
above it, and has to stay there through several checkpoints a second.

Figures are single runs of `internal/storage/store/bench_test.go` on a shared 32-core machine, with 12-byte
keys and 256-byte values.

## The shape

One hash index over a ring of chunks of records, outside the Go heap. A record's epoch says whether
it is dirty, frozen in the running checkpoint or clean, so a cut and a finish visit no records.

These were only reasoned about:

- **Go maps, swapped at each cut.** The collector scans them, its pacing doubles them, and a lookup
  tries three maps.
- **A plain hybrid log**, where position in the ring says what is dirty. Each first write after a
  checkpoint copies the record, and read misses alone can push the tail into a dirty record.
  With a list of changes instead, clean records are overwritten where they lie, and a sweep carries
  dirty ones forward.
- **Size classes with a clock hand.** Memory gets stuck in the wrong class when value sizes change.
- **One fixed array.** An entry can write more than a small cache holds. Chunks can simply be added.

The price is that a chunk swept during a checkpoint can't be reused until that ends. At worst, if
the ring goes all the way round during one checkpoint, the cache takes twice its budget for that long.

| 500,000 keys, chosen at random | |
|---|---|
| Get | 0.44 to 0.59 µs |
| Put, with its sums and with checkpoints running | 1.0 to 1.2 µs |
| 20,000 writes in 1,000 spaces and their checkpoint | 28 ms |

A guess that didn't hold: that huge pages would cut a Get. With 2 MiB chunks and `MADV_HUGEPAGE` it
took 0.83 and 0.49 µs, against 0.56 and 0.59 µs in the runs between. The machine was busy, so this
shows only that there is no large gain. It wasn't kept.

## Scans

Writes only chain their change to the space's last one. A scan adds the space's new changes to a
B-tree, so a space that is never scanned pays nothing, and walking a range with a scan and a write
for each key costs 2.5 to 3.4 µs a key.

That wasn't enough for queues. Taking the first key of a 100,000-key range and adding a last one cost
**1,620 µs** (commit d0ee369, mean of 20,000 turns), as each scan stepped over every key deleted so
far, in the cache and in Pebble. A scan that steps over 16 dead keys now remembers the gap, and a
write into a gap shortens it: **8.9 µs**. The first scan after a restart still pays for the walk.
A hostile service could get round that, and [charges](charges.md#scans) says what was done.
