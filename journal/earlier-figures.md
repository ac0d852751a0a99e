# Earlier figures

This was the page of performance up to the first release, d62a20c. "Now" and "the present" mean that time. [Today's figures](../docs/performance.md) have a page of their own.

Every figure is of a run with fsync, TLS, sandboxed Go services and every answer checked; every run that finished passed that check.
[bench.md](../docs/bench.md) defines the figures, and [performance-grid.md](earlier-full-grid.md) has 343 replicas on separate machines.
The command is `meridian bench workloads/NAME.toml`, with the flags shown. Two 32-core virtual machines were used:

- **Xeon**, at `22410a0`, or at `eb007aa`, whose replicas and gateways are the same. One run each; the reports are in [runs/](runs).
- **EPYC**, a fresh one each time, at `602955a` for `stall`, `hot-group` and `throughput`, and otherwise at `a18cb50`. The fixes since are to
  fairness and recovery. It ran nothing else, but its host had other tenants, who at times took its processors.

**Only the next section is of recent code.** The two after it are of one host, and of the present way of moving state. The others are from before [it changed](how-state-travels.md), and have not been run again.

## On separate machines

Each replica had a virtual machine of 4 cores, and the runs were made with [`bench play`](../docs/bench.md#on-separate-machines), several side by side, on seeds that were not used for choosing.
**These machines were slow and uneven:** some lost half of their CPU time to other tenants, their links are tunnels that cost each leader most of a core, and a copy got 20 to 100 MiB/s.
On an earlier set a call cost about 15% less and copies went about twice as fast. No answer was wrong, no move was aborted, no service was slowed, and no replica took more than 984 MiB.

| | target | result | |
|---|---|---|---|
| `haul`, stall above the control, 12 seeds | 10 ms at the median, and 40 in eleven | 44 ms; 6 within 40 | **missed** |
| `crowd`, the same, 8 seeds | 15 ms, and 40 in eleven of twelve | 33 ms; 5 within 40 | **missed** |
| bystanders' p99, at the median | 1.5× | 1.2× and 1.3× | met |
| the hottest service's time | 2 s, and 10 for each GiB | in time in 0 of the 20 | **missed** |
| the destination's disk | 1.5 times the service | 1.5 to 3.3 times in `haul`, counting what the service wrote afterwards | **missed** |
| `eight-groups` for 100 s, at `4117dfe` | 50 ms above the control; 499 moves in 10 s; 4 GB in 60 s | 264 ms against 189; 14 s; 93 s | **missed** |
| the same for 95 s, on a build close to `c724225` | | **2,367 ms** against 153, and 312 calls rejected; 20 s; 81 s | **missed** |
| `four-gigabytes-of-seven` for 80 s | 40 ms above the control; 45 s | 72 ms against 69; 80 s | **time missed** |
| `lost-leader`, three runs | the election and 300 ms | 247, 216 and 229 ms, of which the election was about 90 | met |
| 601 MiB over a round trip of 80 ms, twice, at `4117dfe` | half of one TCP stream, which did 28 to 32 MiB/s | 26 and 28 MiB/s for the whole move | met |

Runs are at `a44e79e` unless they say otherwise. There `haul` was cut to 40 s and `crowd` to 28. The 4 GB and the slowest moves of `haul` ended after their traffic, so their last seconds are not in the stall.
No disk was capped, and nothing was compared with `367d431`.

| | the service, MiB | stall, ms | control | above it | bystanders | time, s | allowed |
|---|---|---|---|---|---|---|---|
| `haul 8401` | 1,143 | 86 | 60 | 26 | 1.0× | 47.5 | 13.2 |
| `haul 8402` | 125 | 138 | 42 | 96 | 1.2× | 4.4 | 3.2 |
| `haul 8403` | 827 | 74 | 51 | 23 | 1.2× | 60.4 | 10.1 |
| `haul 8404` | 816 | 129 | 48 | 81 | 1.8× | 45.0 | 10.0 |
| `haul 8405` | 520 | 71 | 62 | 8 | 0.9× | 10.7 | 7.1 |
| `haul 8406` | 536 | 79 | 49 | 29 | 1.0× | 17.7 | 7.2 |
| `haul 8407` | 594 | 129 | 70 | 59 | 1.4× | 49.0 | 7.8 |
| `haul 8408` | 125 | 52 | 61 | −9 | 1.1× | 3.7 | 3.2 |
| `haul 8503`, at `4117dfe` | 400 | 165 | 45 | 119 | 2.7× | 17.0 | 5.9 |
| `haul 8505`, at `4117dfe` | 1,223 | 70 | 54 | 16 | 0.9× | 36.6 | 13.9 |
| `haul 8506`, at `4117dfe` | 1,323 | 120 | 35 | 84 | 1.6× | 37.4 | 14.9 |
| `haul 8509`, at `4117dfe` | 371 | 124 | 62 | 62 | 2.2× | 48.7 | 5.6 |
| `crowd 8401` | 130 | 112 | 90 | 23 | 1.4× | 8.0 | 3.3 |
| `crowd 8402` | 142 | 113 | 67 | 46 | 1.2× | 3.4 | 3.4 |
| `crowd 8403` | 56 | 107 | 78 | 29 | 1.5× | 3.5 | 2.5 |
| `crowd 8404` | 235 | 106 | 96 | 11 | 1.2× | 7.2 | 4.3 |
| `crowd 8405` | 177 | 66 | 107 | −41 | 1.2× | 4.8 | 3.7 |
| `crowd 8406` | 266 | 197 | 159 | 38 | 2.7× | 9.7 | 4.6 |
| `crowd 8407` | 102 | 121 | 69 | 52 | 1.0× | 4.5 | 3.0 |
| `crowd 8408` | 104 | 197 | 89 | 108 | 2.4× | 4.6 | 3.0 |

On that build close to `c724225`, `haul` 8201 and 8202 stalled 1 and 11 ms less than their controls, and took 20 and 33 s. A second `eight-groups` was stopped during its control, and left no report.
What is known of the misses:

- **The mirror of a service that writes 24 MiB a second** about doubles the waits at its destination, whose leader [sends each byte to six followers](pacing-on-separate-machines.md#the-mirror).
- **A move waits for its slowest replica,** for up to 10 s at each of two stages. In `haul 8509` six had their copies after about 7 s, while the seventh was denied 1.75 cores and went at a fifth of their speed.
  Meanwhile the mirror's backlog grew, and the mirror lasted 34 s. The times of 8401, 8403, 8404 and 8407 also suffered from a rate for that backlog that has since been raised.
- **In `eight-groups` the hottest service's destination can fall behind** while it verifies that copy. [Nothing slows a copy for its leader's sake](background-threads.md#what-is-left).

## Moves by rounds

The targets are a stall at most 15 ms above the control at the median and 60 at worst, bystanders' p99 within 1.5× at the median, and 2 s plus 12 s for each GiB. **Most are missed.**
Each row is one run of `workloads/draw FAMILY SEED` with `--control`, at `c435b20`, on a seed that was not used for tuning. No service was slowed, no move was aborted, and the largest replica took 1,009 MiB.

| | `haul`, on EPYC | `crowd`, on Xeon |
|---|---|---|
| stall above the control: median | 14 ms | **61 ms** |
| worst | **595 ms**; the next 60 | **183 ms** |
| bystanders' p99, median | **2.0×** | **2.0×** |
| moved in time | **10 of 12** | **1 of 12** hottest services, and **12 of 24** idle ones |
| controls with a wait above 100 ms | none | **6 of 12** |

| `haul` | the service | stall | control | above it | time | allowed | bystanders |
|---|---|---|---|---|---|---|---|
| 9001 | 364 MiB of 128 KiB values | 97 ms | 37 | 60 | 11.1 s | 6.3 | 2.1× |
| 9002 | 125 MiB of 32 B values | 28 ms | 13 | 15 | 3.1 s | 3.5 | 1.8× |
| 9003 | 168 MiB of 2 KiB values | 43 ms | 35 | 9 | 3.2 s | 4.0 | 2.1× |
| 9004 | 424 MiB of 16 KiB values | 44 ms | 27 | 16 | 5.3 s | 7.0 | 2.7× |
| 9005 | 161 MiB of 150 B values | 49 ms | 34 | 15 | 1.9 s | 3.9 | 1.4× |
| 9006 | 535 MiB of 400 B values | 35 ms | 32 | 3 | 6.4 s | 8.3 | 1.1× |
| 9007 | 133 MiB of 128 KiB values | 41 ms | 27 | 14 | 2.7 s | 3.6 | 2.5× |
| 9008 | 125 MiB of 32 B values | 27 ms | 20 | 7 | 3.2 s | 3.5 | 1.6× |
| 9009 | 1,084 MiB of 2 KiB values | 676 ms | 81 | 595 | 71.2 s | 14.7 | 11.1× |
| 9010 | 325 MiB of 16 KiB values | 66 ms | 26 | 40 | 5.8 s | 5.8 | 3.5× |
| 9011 | 520 MiB of 150 B values | 36 ms | 32 | 4 | 6.8 s | 8.1 | 1.3× |
| 9012 | 237 MiB of 400 B values | 26 ms | 16 | 10 | 3.1 s | 4.8 | 1.8× |

| `crowd` | the hottest | stall of any move | control | above it | time for the hottest | allowed | bystanders | longest wait in the control |
|---|---|---|---|---|---|---|---|---|
| 9001 | 125 MiB | 128 ms | 63 | 65 | 7.5 s | 3.5 | 2.3× | 103 ms |
| 9002 | 306 MiB | 184 ms | 52 | 131 | 8.7 s | 5.6 | 0.8× | 81 ms |
| 9003 | 122 MiB | 150 ms | 102 | 48 | 4.2 s | 3.4 | 2.7× | 116 ms |
| 9004 | 58 MiB | 109 ms | 87 | 22 | 4.2 s | 2.7 | 1.8× | 116 ms |
| 9005 | 132 MiB | 84 ms | 110 | −27 | 4.0 s | 3.6 | 1.9× | 110 ms |
| 9006 | 69 MiB | 104 ms | 152 | −48 | 3.5 s | 2.8 | 2.2× | 184 ms |
| 9007 | 71 MiB | 95 ms | 40 | 56 | 2.9 s | 2.8 | 0.6× | 83 ms |
| 9008 | 132 MiB | 121 ms | 43 | 77 | 5.4 s | 3.6 | 2.2× | 206 ms |
| 9009 | 160 MiB | 71 ms | 52 | 19 | 3.8 s | 3.9 | 1.7× | 62 ms |
| 9010 | 152 MiB | 214 ms | 54 | 160 | 7.4 s | 3.8 | 3.4× | 80 ms |
| 9011 | 235 MiB | 240 ms | 57 | 183 | 11.1 s | 4.8 | 3.0× | 76 ms |
| 9012 | 281 MiB | 149 ms | 60 | 89 | 7.9 s | 5.3 | 1.6× | 79 ms |

Up to three cores of the Xeon did other work during some of those runs. What is known of the misses:

- **A service of over 1 GiB that rewrites 24 MiB a second at random can still fall behind.** In `haul 9009` the stall was mostly a flush at the source, on a disk that [slows to 400 MB/s](pacing-copies.md#the-disk).
  `haul 9111`, of the same kind, stalled for 729 ms on the Xeon. There cache misses keep the source's leader 70% busy with no move, and its calls [back up once the mirror starts](how-state-travels.md#what-is-left).
  That move also took 1.56 times the service's size on the destination's disk.
- **In `crowd`** the machine is half busy with no move, and the copies add 5 to 7 CPUs, which about doubles every wait. A freeze then adds 28 ms at the median. [Slower copies stall less](pacing-copies.md#which-copy-goes-first), and miss their time by more.
- **The controls' long waits** were slow flushes, or moments in which the generator or a replica did not run. Whether the host or our own use of the disk causes them is not known.

These ran once each on the Xeon at `4df648b`, with `--control`. Their target is three runs out of three.

| workload | stall | control | allowed above it | time | |
|---|---|---|---|---|---|
| `four-gigabytes` | 34 ms | 93 ms | 50 ms | 28.6 s, of 45 allowed | met |
| `scattered` | 108 ms | 35 ms | 50 ms | 12.7 s | **missed**: the generator and a leader did not run for 62 ms of it |
| `stall`, 91 moves | 282 ms | 74 ms | 50 ms | 8.0 s for the slowest order | **missed**: a leader's mailboxes backed up during the third order |
| `crowd 9401`, with 8 CPUs kept busy by other processes | 255 ms | 100 ms | 150 ms | 20.5 s | **missed** |

`stall` is worse than the 53 ms that the old way of moving state once gave it, below. So is `storm`, which took 11 s with a stall of 1.8 s while the last changes were being chosen, and had taken 8.5 s with 0.94.
A wiped replica [caught up on 4 GB](catch-up.md) under load, with its sender killed halfway: it fetched 3,854 MiB for 3,816 of values, and no call waited more than 142 ms.
**Old against new**, `367d431` and `4df648b` alternately on EPYC, three runs each in the order run. The host took 30, 3 and 351 processor-seconds from the old runs, and 11, 66 and 14 from the new.

| workload | figure | old | new |
|---|---|---|---|
| `haul 9303`, 1.5 GiB of 2 KiB values | time to move, s | 93, 85, 88 | 52, 65, 48 |
| | stall, ms | not reported | 566, **3,818**, 222 |
| | p99 of all calls, ms | 393, 385, 455 | 179, **2,589**, 118 |
| `crowd 9301` | time for the hottest, s | 11.5, 10.9, 14.6 | 6.3, 11.2, 5.7 |
| | stall, ms | 98, 90, 1,213 | 104, 165, 96 |
| | CPU a call, µs (worse) | 265, 249, 278 | 296, 335, 287 |

So moves are faster, but **no gain is shown in `crowd`'s stall**, and a call there costs about 12% more CPU.

## After an outage

[`two-down`](../workloads/two-down.toml) and 21 seeds of `draw outage`, one run each on EPYC at `4df648b`. The seeds kill, pause, cut off, wipe and rewind replicas and whole groups, during 200 moves.
In every run every call was answered rightly, and no move was aborted. The target for `healed_s` is 10.

| workloads | `healed_s`, in order |
|---|---|
| `two-down`; seed 2 | 6.5; 4.9 |
| seeds 9201 to 9210 | 4.3, 0.01, 8.5, 0.02, 2.0, 1.6, 0.03, 0.02, 1.1, 1.8 |
| 9211 to 9220 | 1.6, 0.03, 2.4, 1.4, 1.2, 0.9, 2.0, 0.02, 1.7, 2.9 |

The host was crowded up to seed 9208. Seeds 7001 to 7020 had passed on earlier commits, in 3.8 s or less. The largest replica took 831 MiB.
In [`restart`](../workloads/restart.toml), on the Xeon, no call waited more than 2.8 s when the group that runs 1.5 GiB restarted, and none more than 0.8 s when the group at which it was arriving did.
Where a whole group was killed, its records of the wait went with it, so that part of a stall is reported as `unexplained`.

## Targets, met and missed

| workload | figure | target | Xeon | EPYC, each run in order | |
|---|---|---|---|---|---|
| [`stall --control`](runs/stall.json) | p99 stall above the control | 50 ms | 5 ms | 243; 37; 54 ms | met in 2 runs of 4 |
| | worst stall | 150 ms | 53 ms | 312; 111; 103 ms | met in 3 of 4 |
| | p99 of all calls | 40 ms | 30 ms | 172; 45; 45 ms | **missed on EPYC** |
| | bystanders' p99 | 1.5× | 1.18× | 6.6×; 2.5×; 2.2× | **missed on EPYC** |
| [`big-state --control`](runs/big-state.json) | stall above the control | 50 ms | a stall of 33 ms, no control | 17; −12 ms | met |
| | bystanders' p99 | 1.5× | 1.20× | 2.0×; 1.42× | met in 2 of 3 |
| | time to move 1 GiB | 30 s | 25.2 s | 30.5; 29.0 s | met in 2 of 3 |
| [`hot-group`](runs/hot-group.json) | relief | 10 s | 42 s | never; 44 s; never | **missed** |
| [`storm`](runs/storm.json) | 500 moves; worst stall | 20 s; 2 s | 8.5 s, 0.94 s | 8.5 s, 1.2 s; 8.4 s, 1.2 s | met |
| [`throughput`](runs/throughput.json) | p99 at 250,000 calls/s | 100 ms | 31 ms | 89; 54; 40 ms | met |
| | CPU a call | 80 µs | 76 µs | 86; 84; 81 µs | **missed on EPYC** |
| `throughput --scale 1.3` | p99 and CPU at 325,000 calls/s | | | 59 ms, 71 µs (`a18cb50`) | |
| [`grid-on-one`](runs/grid-on-one.json) | largest replica | 250 MiB | 294 MiB | 284 MiB | **missed** |
| [`four-gigabytes --control`](runs/four-gigabytes.json) | stall above the control | 50 ms | 299 ms, with the tests running beside it | 192 ms (`eb007aa`) | **missed** |
| | largest replica; time to move | 1 GiB | 782 MiB; 105 s | 786 MiB; 77 s | met |

**A crowded host decides the stall.** The three EPYC runs of `stall` lost 160, 55 and 8 processor-seconds to their host, counting the workloads
run with them. An earlier series, at `dec8b80`, lost 100 to 1,500 a run. There `stall` at its full rate fell behind for good in two runs
of five (one was stopped unfinished; two had the default time slices) and had stalls of 1.0 to 2.3 s in the others, and `throughput` had a p99 of 2 s. One more prompt follower has been added since.

**Relief.** On the Xeon the 40 moves took 1.8 s, and 4 s after the order the p99 of those who stayed had fallen from 2.5 s to 23 ms. On EPYC the backlog took
4 to 9 s. But relief also needs *every* later second to be within 1.5× of the p99 under less than a third of the load. That was 22.8 ms on the Xeon, and
the seconds ranged from 17 to 30. Each leader's one core is then about 70% busy, and a call waits behind an entry's handlers in each of its three rounds.
On EPYC, single seconds still reached 600 to 800 ms long after the moves; the cause was not found.

**`grid-on-one`** keeps the machine nearly full, at 530 µs a call: 48 groups each commit an entry for a dozen calls or two. Its p50 was 106 ms and its p99 2.5 s; on EPYC,
167 ms and 3.6 s. Its largest replicas are a quarter cache and two fifths heap.

![p99 second by second in the stall workload](runs/stall.svg)

![p99 second by second as a hot group is cooled, by an order and by the autopilot](runs/relief.svg)

**The autopilot** (`hot-group --autopilot`, Xeon, [report](runs/autopilot.json)) moved 34 services, and had cleared the backlog 6 s after the overload
began. The p99 then ranged from 17 to 33 ms, so by the definition there was no relief.

## Against the baseline

`baseline` is commit `2915993`, the first on which everything worked. It can't carry `stall` or `throughput` at their full rates, so those are compared at
half. EPYC, three runs each of `baseline` and `602955a`, alternately, in the order run. The host took more from the baseline's runs (426, 154 and 103
processor-seconds, against 160, 55 and 8), which flatters the new waits.

| workload | figure | baseline | now |
|---|---|---|---|
| `stall --scale 0.5` | p99 stall, ms | 935, 408, 477 | **110, 76, 75** |
| | p99 of all calls, ms | 430, 159, 279 | **55, 34, 26** |
| | longest freeze, ms | 374, 158, 197 | 48, 37, 22 |
| | bystanders | 4.9×, 5.2×, 7.9× | 3.1×, 1.8×, 3.4× |
| | CPU a call, µs | 356, 400, 401 | 263, 252, 229 |
| | slowest order, s (worse) | 11.2, 5.5, 6.7 | 11.0, 9.9, 10.0 |
| | largest replica, MiB (worse) | 444, 431, 428 | 885, 894, 894 |
| `hot-group` | the order, s | 6.9, 4.0, 5.3 | 3.4, 4.8, 2.2 |
| | from the order until the p99 is first under 300 ms, s | 17, 17, 15 | **7, 9, 4** |
| | relief, s | never, never, 41 | never, 44, never |
| | p50, ms | 115, 116, 103 | 46, 30, 16 |
| | bystanders (worse) | 1.3×, 2.0×, 1.4× | 3.0×, 5.2×, 3.0× |
| | CPU a call, µs | 751, 736, 725 | 347, 340, 322 |
| `throughput --scale 0.5`, for 12 s | CPU a call, µs | 169, 166, 166 | **105, 105, 103** |
| | p99, ms | 91, 104, 65 | 35, 36, 25 |

## What stays flat

Xeon, with 3 replicas a group. A stall is the longest wait in a window, so it catches whatever else the machine did. The tests were running on two other
cores during `callers` and `four-gigabytes`.

| workload | the service | freeze | stall | its control |
|---|---|---|---|---|
| [`sizes --control`](runs/sizes.json) | 8 KiB; 266 KiB; 16 MiB; 262 MiB | 1.9; 3.0; 1.9; 1.7 ms | 50; 9; 11; 16 ms | 14; 12; 14; 11 ms |
| `four-gigabytes --control` | 3.7 GiB | 5.5 ms | 328 ms | 29 ms |
| [`callers --control`](runs/callers.json) | 1; 300; 30,000 callers | 2.4; 2.3; 4.8 ms | 17; 20; 27 ms | 21; 20; 28 ms |
| [`restless`](runs/restless.json) | the first and last 100 of 1,175 moves, medians | 2.3; 2.3 ms | 10; 26 ms | |

The freeze is flat. So is the stall up to 1 GiB; at 4 GB it is not. That service had a p99 of 14 ms on EPYC and one wait of 210, whose cause was not found. An
earlier run (`f1776cf`, Xeon) had a stall of 47 ms. In `restless` one slow moment lies in the windows of a hundred moves: two shorter runs, of 945 and 976 moves, gave
17 then 26 ms, and 18 then 9.

![Stall against the size of the state](runs/sizes.svg)

| each group given 4,000 calls/s | [`groups-4`](runs/groups-4.json) | [`groups-16`](runs/groups-16.json) | [`groups-48`](runs/groups-48.json) |
|---|---|---|---|
| CPU a call | 232 µs | 225 µs | 131 µs |
| p50; p99 | 5.6; 11 ms | 13; 24 ms | 99; 692 ms |

The cost of a call doesn't grow with the groups, but its wait does: a leader with more peers sends less often. At 48 the machine was full, so the batches
were larger, and the generator itself ran late.

The other workloads that fit one machine passed on the Xeon too: [`smoke`](runs/smoke.json) with a stall of 13 ms, [`three-groups`](runs/three-groups.json) with 31 ms,
and [`last-move`](runs/last-move.json) with 13 ms. `eight-groups` and `full-grid` are for separate machines.

## Against a peer

`go run ./tools/peer`, on the Xeon while tests ran beside it, at `c1bd04d`, which is older than all the runs above. [peer.md](../docs/peer.md) has the method, and says how the two differ in kind.

Meridian against Restate 1.7.12 (3 partitions, 2 SDK processes): 3 replicas each, on 6 cores, and the generator on 2 more.
Medians of 3 alternating runs of 3s, with the range in brackets. Every answer was checked.

| work | system | callers | calls/s | p50 ms | p99 ms | CPU µs a call | cores busy | generator's |
|---|---|---|---|---|---|---|---|---|
| counter, 1,000 keys | Restate | 256 | 2,726 (2,077 to 3,200) | 87 | 261 (216 to 470) | 1,855 (1,559 to 1,967) | 5.0 | 0.1 |
| counter, 1,000 keys | Meridian | 256 | 47,096 (41,858 to 66,425) | 5.1 | 12 (8.9 to 14) | 87 (67 to 100) | 4.2 | 1.0 |
| counter, 1,000 keys | Meridian, pipelined Go client | 2,048 | 180,345 (66,655 to 257,164) | 10 | 29 (17 to 306) | 17 (14 to 21) | 3.1 | 1.2 |
| one hot key | Restate | 256 | 181 (113 to 214) | 1,301 | 1,611 (1,284 to 2,367) | 8,564 (7,114 to 11,298) | 1.5 | 0.0 |
| one hot key | Meridian | 256 | 41,223 (31,388 to 59,831) | 5.5 | 20 (9.0 to 26) | 77 (64 to 86) | 3.6 | 0.8 |
| one hot key | Meridian, pipelined Go client | 2,048 | 174,291 (122,488 to 207,119) | 11 | 30 (20 to 86) | 14 (12 to 17) | 2.4 | 1.1 |
| service to service | Restate | 256 | 974 (973 to 1,009) | 241 | 465 (444 to 897) | 4,665 (4,229 to 5,122) | 4.7 | 0.1 |
| service to service | Meridian | 256 | 27,399 (21,323 to 34,947) | 8.6 | 22 (14 to 40) | 140 (109 to 150) | 3.8 | 0.6 |
| service to service | Meridian, pipelined Go client | 2,048 | 103,205 (82,608 to 131,106) | 19 | 33 (26 to 42) | 39 (30 to 45) | 3.9 | 0.8 |
| counter, one caller | Restate | 1 | 95 (92 to 116) | 8.1 | 46 (18 to 51) | 10,945 (10,602 to 11,014) | 1.0 | 0.0 |
| counter, one caller | Meridian | 1 | 726 (573 to 965) | 1.2 | 4.8 (4.5 to 5.1) | 1,225 (957 to 1,367) | 0.9 | 0.1 |

| system | moves | longest wait across a move, ms | with no move, ms | from order to end, ms | calls resent |
|---|---|---|---|---|---|
| Restate | 6 | 228 (94 to 1,995) | 52 (51 to 58) | 1,416 (1,260 to 3,797) | 0 |
| Meridian | 6 | 15 (4.9 to 63) | 19 (16 to 66) | 125 (116 to 194) | 0 |

## What the fixes cost

All other figures on this page are of builds up to f65167d. These compare that build with 23d1b2f, which has nearly all fixes of [the known bugs](README.md#bugs).
They ran alternately, three times each, on one virtual machine of 32 cores that shared its host. Every run passed its checks.

| | f65167d | 23d1b2f |
|---|---|---|
| `throughput`: CPU for each call, µs | 93, 87, 87 | 101, 105, 113 |
| calls refused for overload, of 10 million | 512, 0, 0 | 222,912, 384,512, 1,439,168 |
| wait at p99 | 1.2 s, 49 ms, 70 ms | 4.9 s, 9.5 s, 7.5 s |
| `storm`: calls rejected, of 3.6 million; moves done, of 500 | 0; 500, each time | the same |
| wait at p99, ms | 424, 586, 477 | 498, 664, 1,100 |
| longest wait, s | 1.8, 2.1, 1.7 | 1.7, 2.1, 3.2 |
| time for the order, s | 15.2, 12.4, 15.0 | 14.6, 14.7, 19.0 |

So a call takes about a fifth more CPU, and **this machine no longer carries `throughput`'s 250,000 calls a second**, which used to take nearly all of it. It answered 201,000 to 233,000.
The host denied the third run of the new build three times as much CPU as any other.

[L32](bugs/L32-a-diverged-replica-is-believed.md) and the other later fixes cost far more. These runs were made in the same way, with 11f36e0, on a machine that was slower or more crowded:
it couldn't carry `throughput` with f65167d either. The host denied the first pair most CPU. Every run passed its checks.

| | f65167d | 11f36e0 |
|---|---|---|
| `throughput`: CPU for each call, µs | 117, 101, 109 | 276, 228, 235 |
| calls answered a second, thousands | 184, 227, 215 | 78, 108, 105 |
| calls rejected, of 10 million | 2.0, 0.4, 0.8 million | 6.0, 5.0, 5.1 million |
| wait at p99, s | 8.7, 6.0, 7.3 | 28.6, 18.0, 18.5 |
| `storm`: CPU for each call, µs | 436, 407, 419 | 867, 636, 666 |
| calls rejected, of 3.6 million | 27, 0, 0 | 545,670, 308,935, 336,751 |
| moves done, of 500; the others aborted | 500, 500, 500 | 493, 500, 500 |
| wait at p99, s | 5.1, 0.9, 0.8 | 79, 50, 48 |
| time for the order, s | 39, 26, 18 | 96, 53, 51 |

The fixes after that, up to 9f1dafe, added nothing that these runs can show. The host denied the first run of f65167d half of its CPU. Every run passed its checks.

| | f65167d | 9f1dafe |
|---|---|---|
| `throughput`: CPU for each call, µs | 182, 93, 90 | 220, 206, 186 |
| calls answered a second, thousands | 76, 240, 247 | 104, 115, 132 |
| calls rejected, of 10 million | 6.6 million, 42,400, 0 | 3.8, 3.1, 4.0 million |
| wait at p99, s | 37.5, 3.7, 0.7 | 34.3, 30.8, 13.9 |

Nor did those up to 7ad617d. Every run passed its checks.

| | f65167d | 7ad617d |
|---|---|---|
| `throughput`: CPU for each call, µs | 94, 88, 88 | 193, 186, 187 |
| calls answered a second, thousands | 250, 250, 250 | 127, 132, 134 |
| calls rejected, of 10 million | 0, 0, 0 | 4.2, 4.1, 4.0 million |
| wait at p99 | 795, 61, 54 ms | 14.5, 14.2, 14.0 s |

The last build was measured so too. The host denied CPU to the first pair of each, and to the last runs of 3c0e5cd. Every run passed its checks.

| | f65167d | 3c0e5cd |
|---|---|---|
| `throughput`: CPU for each call, µs | 101, 92, 91 | 245, 194, 246 |
| calls answered a second, thousands | 228, 247, 249 | 91, 126, 94 |
| calls rejected, of 10 million | 376,544, 0, 0 | 5.7, 4.2, 4.2 million |
| wait at p99, s | 5.8, 0.9, 0.1 | 22.0, 14.7, 38.8 |
| `storm`: CPU for each call, µs | 409, 392, 372 | 544, 523, 506 |
| calls rejected, of 3.6 million | 0, 0, 0 | 80,811, 449, 0 |
| moves done, of 500 | 500, 500, 500 | 500, 500, 500 |
| wait at p99, s | 1.7, 0.7, 0.4 | 13.8, 2.2, 2.2 |
| time for the order, s | 19, 16, 13 | 37, 29, 32 |

So **a call now takes over twice the CPU that it took at f65167d**, with groups of 7, and one such machine carries half as many. `storm` overloads it too, which explains most of those waits and rejects.
On separate machines the extra work falls mostly on followers, but that was not measured. The cost was not divided among the fixes, but each one's page has what was measured alone. The largest:

| | cost |
|---|---|
| [S2](bugs/S2-handlers-that-outlast-their-fuel.md) | Go code takes 1.1 to 1.3 times the fuel, and up to twice the time. A service that has ever stored a value of 1 MiB can do far fewer reads and scans in one handler |
| [S440](bugs/S440-empty-functions-outlast-their-fuel.md) | Go handlers that run much code take up to 5% more fuel. A loop over more than about 680 small functions pays for each call as for a miss |
| [H82](bugs/H82-a-replaced-gateways-key-lived-on.md) | replacing a gateway asks every node one question, and takes 0.7 s longer if one is down |
| [H2](bugs/H2-falling-numbers-freeze-a-gateway.md), [H3](bugs/H3-one-token-takes-a-gateways-memory.md) | 10 to 15% more of a gateway's CPU |
| [L32](bugs/L32-a-diverged-replica-is-believed.md) | four of seven replicas run each handler, not two. In two lightly loaded groups of 7 a call took 40% more CPU, and the median wait went from 4.5 to 8 ms. After a restart a group waits for a majority's replay, not the first |
| [P14](bugs/P14-where-the-documents-promised-less.md) | a callee keeps a copy of each outcome, which doubles the host's own work for a call between services. An outcome on its way is on disk twice, and a delete doesn't free that copy. A service may take 48 MiB more on the disk, and a freeze a round trip to the registry |
| [L34](bugs/L34-a-retired-group-answers.md) | a gateway that reaches neither the registry nor more than half of the groups sends no call after 10 s, and needs the registry or all groups to start again. `retire --dead` takes 11 s longer |
| [L18](bugs/L18-deferred-reply-runs-out-in-an-outage.md) | an idle group with a deferred reply makes two entries a second |
| [L19](bugs/L19-diverged-leader-changes-a-moving-service.md) | the median freeze went from 2.3 to 3.7 ms |
| [L6](bugs/L6-old-disks-in-a-power-cut.md) | after a power cut that one machine doesn't survive, its group waits for `trust-disks` |
| [L210](bugs/L210-groups-deny-a-deployed-address.md) | while the registry is down, a call to an address that doesn't exist waits for its timeout, and is `unavailable` |
| [L211](bugs/L211-a-drained-group-renews-an-old-gateways-lease.md) | once a gateway has been replaced, retired groups count toward the need for `retire --dead --erased` |
| [S16](bugs/S16-calls-shed-after-an-outage.md) | with 48 groups, calls to one that is down are refused from 3.4 MiB, not 32 |
| [S8](bugs/S8-waiting-replicas-stop-their-group.md) | while a holder of an arriving copy is away, its group's logs grow and other moves to it wait. A paused move may be aborted for that |
| [S101](bugs/S101-large-calls-stop-a-full-group.md) | no reserve is under 64 MiB, so no service can grow on a disk of 128 MiB or less |
| [L250](bugs/L250-calls-rejected-for-their-replies-room.md) | a call whose large reply has no room waits, with its caller's later calls, where it was rejected. Its handler runs once more |
| [L251](bugs/L251-a-call-back-through-an-outage.md) | while any group is down, no forgotten reply ends anywhere. A group with a deferred reply sends every other a small message each second or two |
| [L301](bugs/L301-a-call-back-that-is-set-aside.md) | nor does one end while any call has waited over a second for room for a large reply, which a service can keep up ([S400](bugs/S400-a-long-line-keeps-forgotten-replies.md)) |
| [L241](bugs/L241-a-wrong-state-spread-by-catch-up.md), [L280](bugs/L280-a-spare-of-another-branch.md) | a catch-up hashes every pair, and a restart loses the log's spare files. Neither was measured |
| [L230](bugs/L230-a-key-is-forgotten-early.md) | the registry's memos may take 128 MiB of disk, not 64 |
| [L420](bugs/L420-a-late-command-undid-the-next.md) | an order, and any other change that could undo another, first waits for one more entry of the registry |
| [S281](bugs/S281-a-stripped-service-freed-nothing.md) | a checkpoint writes and syncs up to two more tables for each service that has written over 1 MiB, and 64 at most. That was not timed |
| [S410](bugs/S410-a-move-waited-twice-for-one-replica.md) | a replica that can't reach a move's source has 10 s, not 20, before it may have to rebuild its state |
| [S441](bugs/S441-short-steps-rested-a-service-as-a-long-one.md) | a service that holds up its group with many short steps rests for at most four times as long |
| [S420](bugs/S420-a-gateway-never-met-an-added-group.md), [S430](bugs/S430-a-gateway-never-found-a-replaced-registry.md) | each replica that a grid didn't begin with sends every gateway a probe every 2 s |
| [P164](bugs/P164-a-move-lifted-the-ceiling.md) | a service whose calls are being refused has them refused during its move too |
| [S211](bugs/S211-a-damaged-configuration-spreads.md) | a node whose `node.json` is damaged stays down until the file is put back |
| [L4](bugs/L4-builds-with-other-formats.md) | the protocol and the formats of entries, saved states, the store and the log were all raised. Nothing converts them |

## Where the time goes, and known limits

In a profile of the whole Xeon during `stall`'s largest move (`ace2306`), half of it was idle. Of the rest, 30% went to applying entries, about a third of that
in guests; 25% to system calls, mostly packets and flushes; 10% to the copy; 6% to checkpoints and compactions; and 8% to Go's scheduler. These overlap a little. A call's wait is
three rounds, each of about 1.5 ms for the next entry, 1.5 to 2 to commit it and 1 to apply it.

- **The targets marked above are missed.** So were [most of those on 343 machines](earlier-full-grid.md), which have not been run again since: there the 4 GB
  service stalled for 91 s.
- **One service runs on one core**, and a group on at most four.
- **Overload makes calls wait for seconds** unless they have deadlines. [Overload](#overload-before-admission-by-delay) has the figures.
- **Copies compete with calls** for CPUs and the disk when all replicas share a machine. [Most targets for a move are missed](#moves-by-rounds).
- **A restart reads the whole log.** Two loaded groups on one disk [serve again after 2 s or less](restarting.md#overlapping-the-steps-of-a-start), but logs that were kept
  long for a lagging replica have not been timed.
- **The simulation may have more to find.** No seed is known to fail, and the last 8,100 passed, at `dd5a962`. But [about one in 10,000 failed](simulation.md#runs-with-drawn-limits)
  in the runs before, mostly by making too little progress, and each was mended only then.
- **Old copies multiply the disk used** by four or five, if moves never stop and some replica is always down. In long runs, disks and memory
  [were not quite flat](runs-of-the-outside-check.md#steady-runs).
- **There is no upgrade between formats**. A disk or a peer with others is refused, and the error says which side is the older.
- The limits of recovery are in [guarantees.md](../docs/guarantees.md), those of the door in [security.md](../docs/security.md), and what the outside check leaves out in
  [promises.md](../internal/testing/blackbox/README.md#what-it-doesnt-check).

## Overload, before admission by delay

On `4117dfe` and one machine of 32 cores, whose best rate was 230,000 calls/s. [The journal](overload.md#the-figures) has the commands and all runs.

| | |
|---|---|
| a pause of 2 s, and of 10 s, at 80% of that rate | calm 2 to 3 s and 13 to 15 s later, with no refusal |
| twice that rate | 291,000 answers a second, and 230,000 in the worst second. The rest are refused |
| the cost of a call | 103 µs at 175,000 calls/s, and 83 µs behind a backlog of a million |
| 2, 4 and 10 times a group's capacity | its other services have a p99 of 24 to 47 ms, and no refusal |
| another group, or the registry, is down | no change. While that group catches up, the p99 rises from 20 ms to 58 |

## The README's summary

The first four rows have a machine for each replica.

| | |
|---|---|
| the longest wait across the move of one service of 0.1 to 1.3 GiB while it is rewritten, in 12 drawn workloads | 44 ms more than with no move at the median, and 119 at worst |
| the same when a busy group gives away half of its services at once, in 8 | 33 ms more at the median, and 108 at worst |
| 500 moves at once on 8 groups, at 250,000 calls/s | 75 ms more in one run, and 2.2 s more in another |
| moving 4 GB while it is rewritten | 80 s; no wait above 72 ms |
| 500 moves at once, while replicas are killed, cut off, wiped and rewound | all done in 11 s; no stall above 1.8 s |
| whole groups fail and return, in 22 workloads | every call has its outcome within 8.5 s of the last fault |
| a call between groups, over all 7 replicas of each | 76 to 86 µs of CPU at 250,000 calls/s |
| [343 replicas on separate machines](earlier-full-grid.md), an older build, 1.5 million calls/s, 500 moves | 300 million answers, all right; 86% within 100 ms |
