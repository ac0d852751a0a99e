# The pace of a backup

## The problem

A backup should raise callers' p99 by at most half. It had a fixed rate, 320 MiB/s. These runs had one group of 7 with 1 GiB, at 30,000 writes a second, on a quiet machine of 32 cores.
All seven replicas and the place shared one disk. Each p99 is the mean of each second's.

| first backup, s | MiB/s | p99 before; during, ms | during the second |
|---|---|---|---|
| 5.4 | 193 | 9.3; 16.9 | 10.7 |
| 5.6 | 187 | 9.8; 22.7 | 17.5 |
| 4.5 | 235 | 8.0; 9.9 | 11.4 |

The longest wait of each run was mostly a flush of a log. The same rate was harmless in one run and not in the next, so no fixed rate is right.

## Options

Only the last was built.

| option | |
|---|---|
| A lower default | It misses 200 MiB/s where the disks allow that, and is still too much for some |
| The folder yields when its writes are slow, as a compaction does | It can't tell a shared disk from a slow one, and knows nothing of links and CPUs |
| The verdict that [copies follow](one-rate.md) | It allows 4 ms more, which can double an entry's wait |
| **The command asks the leader every 100 ms whether its entries took a quarter longer than usual** | Chosen. The rate falls or rises by a quarter, between 32 MiB/s and `--rate` |

Two first tries were wrong. The usual wait went on learning during a backup, so a long one would have got used to its own harm. And it included a term's first entry, whose stamp may be of any age, so no delay was ever reported.

## Results

**These don't show that the target is met.** The same load ran with both builds in turn, but the host starved every run. A star marks a figure that includes [a spell of long waits](#the-long-waits-with-no-backup).

| build | its CPUs waited for the host's, s | to memory: s | p99 before; during, ms | to the replicas' disk: s | p99 before; during, ms |
|---|---|---|---|---|---|
| fixed | 191 | 7.6 | 12.6; 25.7 | 9.2 | 15.8; 47.7 |
| paced | 164 | 8.8 | 17.5; 15.3 | 17.8 | 277\*; 232\* |
| fixed | 119 | 5.9 | 10.1; 15.8 | 10.2 | 232\*; 119\* |
| paced | 192 | 11.4 | 9.4; 69\* | 13.8 | 110\*; 198\* |
| fixed | 132 | 6.0 | 12.1; 17.4 | 11.4 | 733\*; 543\* |
| paced | 74 | 5.0 | 12.7; 10.8 | 14.4 | 13.2; 28.6 |

The price is time: a backup also slows down for delays that it has not caused. A leader doesn't see what a backup costs the gateway through which it reads.

## The long waits with no backup

[One earlier run](the-last-comparison.md) had waits of 1.4 s before its first backup. The three quiet runs had none over 33 ms, and their first seconds had a p99 of 7 to 9 ms. So neither the load's start nor the filling is enough to cause them.

Four of the six starved runs had such spells, two of each build. In each of those one began with no backup running, within 6 s after one. Each lasted up to five seconds, with a p99 of up to 1.8 s, though some calls were answered in every second. On that machine the unpaced backup got only half as much of the disk.
The guess is that checkpoints fell behind, and calls waited for them. Those runs were ended before `bench` had explained its longest waits, so that is not shown.
But it fits. One replica at 18,000 writes a second had no wait over 68 ms. With each table's writing slowed to 5 MiB/s, it had eight calm seconds, and then three such spells, of up to 9 s, with calm seconds between.
