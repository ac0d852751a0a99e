# Sharing CPUs and disks between copies and calls

**The problem.** Once a move did next to nothing on the threads that run calls, what callers still felt was the copy's use of the machine:
seven replicas read, seven write and seven read back, all on one host in the benchmarks.

Each figure is one run, of a drawn workload cut to 15 to 24 s, and is good for choosing, not for quoting. *EPYC* is a quiet 32-core machine.
*Xeon* is another, on which other work took 3 or 4 cores throughout. Seeds 1 to 5 were used for choosing, and others for the
[results](earlier-figures.md).

## The disk

The old controller compared the log's flush time with what it had been, and ran copies at 12% to 300% of 48 MiB/s. With 160 MiB/s as its base it
sat at its floor: flushes are also slow when threads wait for CPUs. And it could not protect the log, because it slowed only copies. The EPYC
machines' disks take about 1,000 MB/s for a while, and then about 400. A probe with 20 writers of logs showed what matters on such a disk: with seven writers that
kept it saturated, but had only 128 KiB in flight each, a flush took 7 ms at the median and 13 at the 99th percentile.

So each table's writer now keeps one buffer in flight. If that hasn't reached the disk when the next is ready, it rests for a multiple of the
wait: none for a checkpoint, twice for a copy, 16 times for a compaction (`process/disk.go`). That needs no baseline, and the controller is gone.

| EPYC | stall: controller | yielding | time to move: controller | yielding |
|---|---|---|---|---|
| `haul 1`, 999 MiB of 128 KiB values | 532 ms | 102 ms | 28 s | 47 s |
| `haul 3`, 896 MiB of 2 KiB values | 510 ms | 107 ms | 36 s | 44 s |

The two columns are of different hosts. On a disk that takes 400 MB/s, the source's own checkpoints use 170 of those, and seven copies of 1 GiB can't be made
in 14 s by any design.

## The CPUs

`crowd 2` keeps 14 (EPYC) to 18 (Xeon) of the 32 CPUs busy with no move. A profile of the whole Xeon machine during its moves, in cores:

| building tables, and filling caches | scanning at the source | clearing new pages for the caches | TLS and sockets | reading back | Pebble's block cache, in C |
|---|---|---|---|---|---|
| 2.5 | 2.3 | 2.0 | about 1.8 | 1.0 | about 1 |

That takes the machine to 27 or 28 busy CPUs. The source's leader does hardly more work then, but it does it more slowly: its stalls are `apply`,
`not running` and, once its hottest service can't keep up, `mailbox`. I take these CPUs to be threads that share cores, but could not check that from inside.

| `crowd 2`, Xeon | stall | p99 while large copies run | time for the hottest |
|---|---|---|---|
| the old design (`367d431`) | 873 ms | 1,917 ms | 12.1 s |
| no pacing but the ceiling of 160 MiB/s | 995; 283 ms | 946; 233 ms | 8.4; 5.8 s |
| a ceiling of 16 MiB/s | 235 ms | 33 to 46 ms, but 100 while copies are read back | 11.9 s |
| bulk threads in `SCHED_IDLE`, 8 processors for each replica | 167 ms | 131 ms | 13.2 s |
| rest below 45% idle time, 8 processors | 431 ms | 408 ms | 18.9 s |
| rest below 30% idle time, and checkpoints only by bytes (the other work ended during this run) | 153 ms | 99 ms | 6.4 s |

- **A low ceiling** shows that the copy itself can be made unnoticeable, at twice the time. It also showed that reading back needs pacing as much.
- **Priorities** removed `not running` from the stalls, and left `apply` as long as before. They also starve a copy on a saturated host, and a thread that is
  starved while the collector waits for it stops the whole process. Not kept.
- **Resting too early is worse than not resting.** The 50 small services of that order are mirrored for as long as their copies take, and mirroring
  writes their records back after every entry. That was 30% of the leader's machine lane in a profile. So a slow copy lengthens the very thing that hurts.

**The choice**, since [undone](overload.md#copies-no-longer-rest), was to rest in proportion to the work just done, from 35% idle time down, and at most seven times as long (`process/spare.go`). It covers serving,
ingesting and reading back alike. It replaces the signal by which an overloaded source had its copies go six times as fast.

At first "the work just done" was the time that had passed, which on a full machine is mostly waiting for a CPU. `storm` then took 23.2 s. With the thread's CPU time it takes 14.8,
which is still slower than the 8.5 s of the old design.

## Which copy goes first

A source is copied to several groups at once, and each of those ordered only its own copies. In `crowd 8001` the hottest service thus shared its source with two idle ones and 64 small ones, all
mirrored at once. Its first round of 100 MiB took 16 s, and its callers fell 6.7 s behind. Each row is one run on a Xeon, with up to 3 cores taken by other work, and has the changes above it.

| `crowd 8001` | stall | time for the hottest |
|---|---|---|
| `59004d5` | 6,700 ms | 21.4 s |
| scans [past the block cache](reading-past-the-block-cache.md), and no rests | 3,548 ms | 10.1 s |
| and checkpoints only by bytes | 1,708 ms | 8.6 s |
| rests again, and an idle replica compacts at full speed | 251 ms | 8.7 s |
| copies give way at their source; 24 MiB of small moves at a time; only the leader [fills a cache](warming-the-destination.md#only-the-leader) | 221; 149 ms | 6.7; 8.4 s |

- **Giving way.** A sender tells a copy when it has just served one that brings more relief for each byte, and that copy then takes one page in 200 ms (`transfer/pace.go`). A queue by priority at
  the sender would fill each gap between the best copy's pages with the others', and those would still cost their destinations as much. Pausing by the registry needs a round of messages for each change, and
  a paused move looks stuck. The price is that an idle service which was ordered first now arrives last, and later than its target.
- **Fewer small moves at a time.** On `crowd 3`, 256 MiB gave 228 ms, in a run whose host was already noisy, and 24 MiB gave 74 to 119 in five. `storm` took 10.8 and 11.1 s, so it cost nothing there.
- **Checkpoints by the cost of a replay** were my first suspect. On `crowd 3` the stall was 117 ms without them, and the machine had 3 more idle CPUs before the moves. They stay, since a [restart](restarting.md) needs them.
- **One scan for all seven replicas** was not built. Scanning is now a fifth of a copy's cost. And one slow or diverged replica of the source would then spoil all seven copies, where now it spoils one.

What is left is a trade of the stall against the time, and no point on it meets both targets:

| `crowd 3`: rest below this share of idle time | stall | time for the hottest (3.0 s allowed) |
|---|---|---|
| 20% | 170 ms | 4.2 s |
| **35%** | 113; 94 ms | 5.5; 3.5 s |
| 50% | 75 ms | 11.5 s |

Eight processors for each replica, instead of four, gave 119 ms. Yielding the disk four times as long gave 74, in the quietest run of all, which I don't count as a gain.

## Compactions

With large values the disk is the limit: it takes about 1,000 MB/s, and the source's own checkpoints and compactions used 600 of those. Compacting a service that is about to be dropped is wasted. So while seven
eighths of a store are leaving, its compactions wait, until 24 checkpoints lie uncompacted (`store/space.go`). `haul 4`, 1.3 GiB of 16 KiB values, then moved in 17.0 s instead of 27.5.

Compactions were also paced at 12 MiB/s when nothing else was written. A minute after 1.3 GiB had been loaded, 1.5 GiB of them were still due. A replica whose log is idle now lifts that pace.

## Wrong guesses

- I blamed a slow first round on the number of tables that the source has to merge. It was the controller at its floor.
- Pages of small services were read through the cache, to spare their sources a checkpoint. That took 37% of a follower's machine lane in `crowd 2`. All pages
  now come from checkpoints.
- A destination turned to another replica when its own had not yet heard of the move. So replicas piled up on whichever heard first, often the leader,
  which then served pages for the whole copy. A leader's profile showed it.

- A service that writes 24 MiB a second doubles every wait while its mirror runs, which is as long as its copies are read back. I blamed the draining of the backlog. At a third of the rate, `haul 3`
  stalled for 81 ms instead of 98 in those seconds, which is within the noise. The mirror's own writes, through two logs, are the likelier cause.

## What to try next

- A call that meets a freeze waits for three commits, 28 ms at the median in `crowd`, and then for a fourth to be forwarded. Sending held calls on during the freeze would save that one.
- Send tables as they are, which would save the scan and the building of tables: about half of a copy's CPU time.
- Send the mirror's writes outside the logs.
