# A large move's two stalls

**The problem.** In three of five runs of a large move, one entry just after the takeover took 40 to 60 ms at the destination. That alone made the bystanders' p99 5.5 times what it was, [even in memory](mid-sized-copies.md#a-large-copy).
A new run of `four-gigabytes` in memory, on a quiet machine of 32 cores, had two bad seconds: waits of 38 ms as the mirror began, and of 45 ms after the takeover, where the others had 13 to 18. In the second, the destination's leader spent 15 ms on one entry, and 6 waiting for a CPU.

| | the cause | the change |
|---|---|---|
| at the destination | The entry that takes a service over has all its held calls, and each misses the cache in another of 120 tables. Pebble then opens that table, and reads its filter and index into fresh memory. | When a copy of over 64 MiB has landed, the lane that fetched it [opens its tables](../internal/storage/store/opening.go). |
| at the source | Each follower [sets aside](short-mirrors.md) up to 16 MiB of unwritten records, in the same entry. A profile put all of a stall of 62 ms in that copying, into memory that had never been touched. Its size was estimated from the latest 32 changes, far too low, so the buffer grew again and again. | The records are measured first, and the lane that serves the rounds touches that memory beforehand. |

Each change by itself, in a benchmark of the store on a busy machine, alternating:

| ms on the lane that runs calls | before | after |
|---|---|---|
| 150 first reads in 120 tables | 9.8, 6.6, 37.1 | 3.2, 3.7, 2.6 |
| setting aside 12 MiB, with the memory touched | 7.8, 9.4, 7.4 | 2.9, 2.7, 2.5 |

Measuring the records took the stall of a move of 1.2 GiB between single replicas from 67 ms to 11.5 and 10.3, in memory on a busy machine. It has not run on the quiet one.

**Wrong guesses.** One had been the growth of the process's table of open files. That was mended earlier, and the stall stayed. Mine was that touching the memory would do. The benchmark's records all had one size, so its estimate was right.
In `four-gigabytes` calls then still waited 148 ms as the mirror began.

**What is left.** In that run the calls' p99 was 30 to 35 ms for 4 s after the takeover, against 10 to 13 during the copy and 5 before it. A replica of the destination was being refilled then, so that is not told apart from the reading of the tables.
The estimate still decides when a round asks for a checkpoint.

**Not done.** A wave of mid-sized services also opens a table for each, but a wave has few of them.
