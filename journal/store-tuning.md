# Tuning Pebble for ingests and cache misses

Figures are single runs on a shared 32-core machine, four at a time, with `GOMAXPROCS=4` and no cgo.
The store holds 4 million keys with 256-byte values (1 GB), in the page cache, and has a 64 MiB block
cache. Each variant changes the named setting in `tuning.go` of commit d0ee369.

## A miss (`BenchmarkUncached`, under three checkpoints)

| | present | absent |
|---|---|---|
| **a kept iterator, `SeekPrefixGE`, filters on every level, 4 KiB row blocks** | 13.7, 13.8 µs | 2.6, 2.9 µs |
| `DB.Get`, which skips the last level's filter | 17.0 | 14.8 |
| columnar blocks | 13.6 | 2.6 |
| 2 KiB blocks | 13.1 | 2.4 |
| 16 KiB blocks | 18.9 | 2.5 |
| 4 KiB index blocks, not 256 KiB | 14.5 | 3.0 |
| a restart point every 4 keys, not 16 | 14.2 | 2.6 |

Only the first choice matters much. 2 KiB blocks double the indices and slowed `ReadPage` (250 MB/s,
against 318 to 486), for a gain within the noise. One-second runs gave 29 µs for a present key and
were misleading, probably because they ended while the heap was still growing.

Pebble has no way to read without filling its block cache, so pages rely on that cache's own
resistance to scans. How much a bulk copy slows misses was not measured, and [it was a lot](reading-past-the-block-cache.md).

## Random overwrites (`BenchmarkOverwrite`, 4 million, 8 MiB checkpoints)

| L0 threshold | base level | bytes written for each checkpointed | size on disk | Put |
|---|---|---|---|---|
| 4 | 64 MiB | 8.3 | 1.27 | 17.4 µs |
| 8 | 256 MiB | 10.5 | 1.27 | 18.2 |
| 8 | 64 MiB | 6.7 | 1.33 | 18.0 |
| 16 | 256 MiB | 6.6 | 1.28 | 17.9 |
| **16** | **64 MiB** | 5.5 | 1.35 | 18.6 |

The first guess, a large base level, was wrong: checkpoints span all keys, so each compaction out of
L0 rewrites the whole base level. A higher threshold costs a miss more filters, but the disk is
shared with the logs, so fewer writes won. 4 GB has not been measured.

## A hot service

On separate machines the hot group's leader spent 19% of its CPU in compactions, and an eighth of that in reading one block at a time. These are two runs of each, side by side, of 50 checkpoints
with 40,000 writes each, skewed over a million keys.

| | CPU in compactions, s | bytes rewritten for each checkpointed | largest size on disk |
|---|---|---|---|
| before | 3.3, 3.2 | 2.4, 2.1 | 1.41 |
| **reading 64 KiB at a time** | 2.9, 3.0 | 2.2, 2.1 | 1.41 |
| that, and an L0 threshold of 32 | 1.9, 2.1 | 1.4, 1.4 | 1.61 |

The threshold was left alone. It would save such a leader about 6%, but takes more disk, and its cost to misses and to copies, which merge twice the tables, was not measured.

## What goes in which table (reasoned)

- The caller's state has its own table, and the ingest excises the last one, so it is never compacted.
- An intake's record has its own table. Otherwise each table of pairs would overlap the one before.
- A drop is a range deletion in the checkpoint, as one ingest can excise only one range. Spaces of
  4 MiB or more are then excised too. Small ones aren't, because that cancels compactions.
