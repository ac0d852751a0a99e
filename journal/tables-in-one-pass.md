# Tables in one pass

**The problem.** A copy went at 79 to 177 MiB/s on a core. TLS, the socket and the write alone cost a receiver about 1.3 s for each GiB, and it spent 4 with values of 2 KiB, and 10 with values of 32 B.
A profile showed why. Pebble's writer copies each byte four times, and makes several calls and a trip to a pool for each block of 4 KiB. Its iterator copies twice. And each table was read back, through that iterator, to be summed.

## Options

| option | |
|---|---|
| Send a service's files as they are | They have the source's space number, and up to 1.6 times the live bytes. Pebble refused a table that a compaction had made. |
| One follower of the source builds each table, and all seven receivers take that file | The plan. Only its copying was built, as a benchmark. |
| Write past the page cache | Not built. A service's first misses after its takeover would go to the disk. |
| **Keep the pages of pairs, and build and read tables with our own code** ([`storage/sst`](../internal/storage/sst/format.go)) | Chosen. |

Seconds of CPU time for each GiB, in a benchmark that copies 256 MiB over TLS to a real disk and then reads it once more. Each is the median of three runs on a busy machine, where runs differ by up to a third.
The files were ready-made, so their column leaves out the building, and the receiver checked neither their index nor their filter.

| values | receiver: before | one pass | files | sender: before | one pass | files |
|---|---|---|---|---|---|---|
| 128 KiB | 2.5 | 2.1 | 1.9 | 1.6 | 1.1 | 1.2 |
| 2 KiB | 4.2 | 2.1 | 2.0 | 1.7 | 1.4 | 1.0 |
| 256 B | 5.9 | 2.6 | 2.0 | 2.4 | 1.2 | 1.1 |
| 32 B | 10.6 | 4.8 | 2.6 | 4.4 | 2.4 | 1.3 |

So files would gain little more, but for tiny values. There they would lose part of it again. A peer's table is input, and one with a wrong filter or index hides keys although its pairs add up. To check those is to hash
every key and walk every block, which is what building them costs. Files also make seven receivers ask the same sender for the same stripe at about the same time, so the slowest sets the pace or the table is built again.

With pages no byte of a peer's is ever parsed as a table, and rounds, resuming and the wire are as they were. Checkpoints, increments and catch-ups gain too, since they use the same writer and cursor.

**The price** is 600 lines that know one of Pebble's formats, which the store had pinned already. The tests have Pebble read all that the writer writes, forward, backward and by its filter, compare the properties with those of Pebble's writer, and have the
cursor read both writers' tables.

## What each change gains

From profiles of a move of 1 GiB in values of 2 KiB, between single replicas with one core each. One run each, in seconds.

| change | before | after |
|---|---|---|
| the writer, without the system's calls | 0.5 | 0.2 |
| summing each value in its block, in place of reading the table back | 0.5 | 0.1 |
| the cursor, at the sender | 0.38 | 0.24 |
| all that the receiver's lane does with pages | 2.2 | 1.2 |

What is left at a receiver is mostly not ours: 0.8 s for the socket and AES, 0.55 for the write, and 0.2 for the reading after the takeover.

**Reading back** had only ever read the page cache, a moment after the write. Now a value is summed where it lies in its block, and the block gets its checksum next. The reading after the takeover holds the disk to
those checksums, before the source frees its copy.

**Caching** cost more than all the rest with values of 32 B: 3.1 s of 4.8 for 256 MiB. The rule that decided it counted only bytes. It now counts 0.5 µs for each key too, and a first round is cached only if
the service's load would earn that back in 10 s. Later rounds always are. That move took 2.3 s in place of 5.8, with no pacing. That includes a merge that stays in one table while no other has a key, which took its
sender from 1.65 s to 0.64. I had meant never to cache a first round, but a service that writes all over [falls behind without it](warming-the-destination.md).

**The disk.** A copy had 512 KiB on its way to the disk, and waited for that before it wrote more. I gave it 2 MiB, which was [a mistake](#the-disks-own-limit). Its tables are flushed together when they land, and a long copy lands up to eight at once, so a crash loses at most a fifth of it.

**A wiped replica's** pages came through Pebble's iterator and block cache, with a new seek for each. A space that fills pages is now read as a move's is.

## Results

On a quiet machine of 32 cores with one disk, under [the budget](one-budget.md), with new seeds and shortened traffic. Every run is listed. No release ran beside them, so its figures are those of earlier days.

| | 4810e2f4 | now | target |
|---|---|---|---|
| a wiped replica of 3.6 GiB, whose sender is killed halfway | 47 s | has the state after 5.0 s, and is ready after 6.7; longest wait 21 ms | 15 s |
| `busy-gigabyte`: the move; bystanders' p99 | 16 s; 1.0 to 1.3× | 18.6, 16.0 and 9.8 s; 1.0, 2.9 and 1.5× | 5 s: **missed** |
| the same, in memory | | 9.4 s; 1.1× | |
| `four-gigabytes` | 25 s | 30.6 s; 3.5×; a stall of 216 ms | 10 s: **missed** |

No replica took more than 808 MiB.

**The bottleneck has moved.** In `four-gigabytes` a receiver took 466 MiB/s for 5 s, which is the target's pace. Then writing a MiB took 5 ms in place of 1.2, the logs' flushes slowed, the share fell to 0.3, and it took 40 to 110 MiB/s.
Three receivers wrote 1.4 GiB/s to one disk, which seems to sustain far less. The time that a copy waits for the disk is charged to its share as if it were CPU time, so a slow disk counts three times over.

In `busy-gigabyte` the share was about 0.4, and the receivers' lanes used all of it, at 3 to 10 ms for each MiB where a profile shows 1.2 ms of CPU time. Even at 2.2 s of CPU time for each GiB, that share allows no less than 5 s.

## The disk's own limit

Three direct writers put 3 GiB on that disk in 1.8 s, and the next three times 3 GiB in 1.5, 3.0 and 6.1 s. So it takes about 7 GiB at 2 GiB/s, and then **505 MiB/s**.
`four-gigabytes` writes 11.2 GiB, which takes at least 11.5 s on a rested disk, and 23 s on one that is not. The 7 GiB of `busy-gigabyte` take 3.5 to 14 s. So this disk rules out the first target, and allows the second only when it is rested.

Once it is full, a log's flush waits for all that copies have in flight. Writers that work as a copy does ran beside one that flushes 4 KiB, for 1.5 s each. Alone, such a flush took 0.1 ms.

| in flight for each | 3 writers: MiB/s | median flush, ms | 7 writers: MiB/s | median flush, ms |
|---|---|---|---|---|
| 2 MiB | 535 | 35.8 | 549 | 77.5 |
| **512 KiB** | 507 | 6.7 | 524 | 16.6 |
| 256 KiB | 472 | 3.1 | 1,075 (the disk had recovered) | 1.7 |

So a copy has 512 KiB again, in two pieces. It now waits for room after it has put a piece in memory and not before, so the disk works meanwhile. In the runs below the budget charged a lane's CPU time at most, and not its waits. By itself that gained nothing (31.0 s after 30.6), and its effect on `busy-order` was not measured, so it was left out.

| `four-gigabytes`, one run each | the move, s | bystanders' p99 | stall, ms |
|---|---|---|---|
| 2 MiB in flight, on a fresh machine | 31.0 | 9.1× | 208 |
| 512 KiB, moving back in the same run | 22.4 | 13.8× | 244 |

**Wrong guesses.** Landings took 0 to 4% of a copy's time, so they need no lane of their own. And the 5 ms for each MiB were not waits for the disk. In the first run the lane computed for 95% of the time at 215 MiB/s, and
in the second for 50% at 500 MiB/s. I take that for the first touch of a virtual machine's memory, as its page cache grows: filling 1.5 GiB of memory took 0.77 s at first, and 0.27 s the second time.

**What is left.** In both runs flushes stalled for about 200 ms after some 6 GiB, and entries then stayed slow although the copy fell to 40 to 60 MiB/s for 12 s and more. Giving way bought callers little there.
Not tried: a governor that notices when giving way doesn't help, and dropping a copy's pages from memory behind it.
