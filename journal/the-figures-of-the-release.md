# The figures of the release

Each series had a fresh virtual machine of 32 cores, which ran nothing else. All replicas shared its disk, unless a row says "in memory". That disk's flushes turn slow after about 8 GiB of writes.
Builds that are compared ran in turn, three times each, with a new seed for each turn. Each ran its own `meridian bench`, and all but 2915993 were built with their profile.
**Every run passed, and finished all its moves.** Values are in the order of the seeds. A star marks a run in which the machine was denied over a core on average.

## Cooling

44e87bcb ran in turn with the first working build, 2915993, and the last release, 4810e2f4. The seeds were 28301 to 28303.
`hot-group` ran for 16 s, with its surge at 3 and its order at 8. `surge` ended at 60 s, 10 s after its surge.
`cool-unrefused` ran for 16 s: among three groups with a core for each replica, one is offered about one and a half times what it can do from second 5.

| workload | figure | 2915993 | 4810e2f4 | 44e87bcb | target |
|---|---|---|---|---|---|
| `hot-group` | `cooled_s` | not reported | 1, 1, 1 | 1, 1, 1 | 1: met |
| | stall, ms | 8173, 6786, 8243 | 504, 344, 443 | 165, 171, 213 | 400: met |
| | the order, s | 4.4, 4.3, 6.3 | 1.1, 0.8, 1.0 | 0.8, 0.6, 0.8 | |
| | longest wait, ms | 9231, 8249, 9128 | 607, 496, 561 | 510, 597, 610 | |
| | calls refused | none | 15.4, 15.6, 16.8% | 11.3, 10.9, 12.5% | |
| | CPU for a call, µs | 799, 730, 762 | 786, 759, 781 | 730, 721, 741 | |
| | largest replica, MiB | 343, 311, 324 | 293, 260, 244 | 300, 293, 310 | |
| `cool-unrefused --autopilot` | calls refused | | 3.5, 2.7, 6.7% | none | none: met |
| | longest wait, ms | | 705, 699, 515 | 226, 251, 349 | 500: met |
| | `cooled_s` | | 2, 2, 3 | 1, 1, 1 | |
| | from the surge to the order, s | | 0.76, 0.70, 1.70 | 0.23, 0.23, 0.23 | |
| | largest replica, MiB | | 250, 229, 264 | 302, 290, 313 | |
| `surge --autopilot` | `cooled_s` | | 2, 3, 2 | 1, 1, 1 | 2: met |
| | calls refused | | 0.8, 0.4, 0.7% | none | none: met |
| | longest wait, ms | | 463, 471, 475 | 203, 169, 362 | |
| | largest replica, MiB | | 628, 638, 636 | 673, 682, 681 | |

The third `surge`'s longest wait was a flush of 255 ms, 19 s before the surge. The host denied that run 17 s of CPU time, and no other over 3 s.
**Worse than the release:** the largest replica needs 7 to 66 MiB more, and the longest wait of `hot-group`, which comes before its order, is longer in two pairs.

### A wandering hot spot

409739d9 ran `workloads/draw wander` whole, with `--autopilot` and seeds 28101 to 28112. **No call was refused, and no service moved twice.**
A run had 3 to 6 orders and 67 to 272 moves. The longest waits were 503, 512, 381, 308, 327, 298, 432, 285, 330, 383, 259 and 351 ms. The host denied none over 2 s.

### A plan for 140 groups and 300,000 services

| | 4810e2f4 | now |
|---|---|---|
| `meridian rebalance` in `TestALargeGrid`, on idle groups of one replica, in memory. The median of three commands, s | 0.40, 0.35, 0.30 | 0.36, 0.34, 0.28 (c24c4127) |
| `BenchmarkLargeGrid`, the planner alone, with 14 overloaded groups, ms | 392, 323, 387 | 15, 13, 11 (68b02048) |
| with 70, ms | 1859, 1654, 1778 | 48, 48, 45 |
| with none, ms | 0.06, 0.04, 0.05 | 0.11, 0.11, 0.10 |

The newer test's grid also has a class of 1,120 partitions.

## A large order, faults at the peak, and a call's cost

c24c4127 ran in turn with 4810e2f4, with seeds 28401 to 28403. `throughput` ran for 8 s. `peak-faults` ran for 43 s, with its kills at 3 and 33, and its order at 23.
`busy-order` ran for 23 s, and only the newer build had `--control`. Its first run was denied 13 s of CPU time, and no other run over 2 s.

| workload | figure | 4810e2f4 | c24c4127 | target |
|---|---|---|---|---|
| `busy-order` | longest wait, ms | 4131, 2113, 496 | 79, 159, 106 | |
| | the stalls' p99, ms | 3746, 2002, 496 | 76, 159, 103 | |
| | that, above the control's | | 49, 135, 82 | 25: **missed** |
| | `bystander_p99_ratio` | 82, 67, 15 | 3.0, 6.5, 3.4 | 1.5: **missed** |
| | the large order, s | 18.5, 15.2, 12.0 | 8.8, 12.0, 14.8 | 15: met |
| | the urgent order, s | 17.6, 14.1, 10.9 | 0.61, 0.45, 0.34 | 1: met |
| | calls refused | 6.5%, none, none | none | none: met |
| | largest replica, MiB | 818, 824, 776 | 809, 799, 914 | 1,024: met |
| `peak-faults` | longest wait, ms | 8970, 7374, 6100 | 186, 152, 163 | 500: met |
| | calls refused | 0, 550, 561 | none | none: met |
| | the order, s | 2.3, 2.3, 1.7 | 1.0, 1.6, 1.3 | |
| | stall, ms | 1421, 1254, 480 | 172, 119, 124 | |
| `throughput`, 250,000 calls/s, none refused | p50, ms | 92, 95, 88 | 35, 37, 37 | |
| | p99, ms | 215, 157, 197 | 71, 98, 66 | |
| | CPU for a call, µs | 100, 100, 100 | 93, 93, 93 | 50: **missed** |

**In the third pair the large order took longer than the release's,** and its largest replica was larger. The release's first two orders outlasted the traffic, by 3.5 and 0.2 s.

## Faults and many moves

c24c4127 ran alone, with seeds 28501 to 28503. No call was refused. The host starved the third turn: its CPUs waited 804 s, against 24 and 9 s in the others.
The workloads were shortened [as before](figures-of-format-27.md#many-moves), which also says what the two drains and [`peak-return-leader`](figures-of-format-27.md#faults-and-queries) are.
`peak-leader` ran for 18 s: at peak load one group's leader is killed at second 5, and the other's is paused at 12.

| workload | figure | result | target |
|---|---|---|---|
| `peak-leader` | longest wait, ms | 212, 191, 180 | 250: met |
| `peak-return-leader` | longest wait, ms | 220, 168, 277 | 500: met |
| | that in the four seconds from 22, as the three return | 51, 59, 73 | 150: met |
| `lost-zone` | longest wait, ms. Each came at the cut | 764, 541, 1009\* | 600: **missed** in two |
| `sick-leader` | longest wait, ms | 238, 247, 360\* | 600: met |
| `drain-tiny` | the order, s | 5.5, 4.9, 7.9\* | 7: **missed** in one |
| | stall, ms | 61, 48, 69\* | 60: **missed** in two |
| | largest replica, MiB | 546, 556, 560\* | 1,024: met |
| `drain-small` | the order, s | 5.3, 5.3, 5.4 | 3: **missed** |
| | stall, ms | 76, 74, 110 | 60: **missed** |
| `storm` | the order, s | 5.2, 4.1, 5.4\* | 4: **missed** |
| | stall, ms | 2049, 1423, 2504\* | 1,000: **missed** |

**Three are worse than their earlier figures,** which were taken on other machines: `drain-small` had 3.9 to 4.4 s with a stall under 60 ms, `storm` a stall of 1.2 to 1.4 s, and `lost-zone` 507 to 661 ms. No cause was looked for.

## Large services, a light load and hot reads

c24c4127 ran alone, with seeds 28601 to 28603. No call was refused. The two large moves ran in memory for 17 s, with their orders at 6. `light` ran for 8 s.
`hot-reads` ran for 7 s, and then for 5 s with one query a second.

| workload | figure | result | target |
|---|---|---|---|
| `four-gigabytes` | the move, s | 14.4, 7.0, 12.4\* | 10: **missed** in two |
| | stall, ms | 17, 14, 58\* | |
| | `bystander_p99_ratio` | 1.9, 2.0, 1.3\* | 1.5: **missed** in two |
| `busy-gigabyte` | the move, s | 16.4, 9.1, 8.1 | 5: **missed** |
| | stall, ms | 69, 23, 23 | |
| | `bystander_p99_ratio` | 0.7, 0.9, 1.0 | 1.5: met |
| `light` | median between groups, ms | 10.0, 10.2, 9.9 | 6: **missed** |
| `hot-reads` | the queries' p99, ms | 15, 153, 179 | |
| | the writes' p99, ms; the same without them | 4.3, 5.5, 7.0; 2.2, 2.6, 2.1 | 1.5 times: **missed** |

The three moves of over 11 s outlasted their traffic, so their stalls may be understated. Two were their machine's first large runs, as an earlier slow one was. That fits the guess that untouched memory is slow there.
**The queries' p99 was 13 to 19 ms in an earlier series.** The two long ones were not traced. The longest wait of all three fell in the run's second second.

## Not measured on this build

`peak-freeze`, the family `upheaval`, the time until a returned replica is level, and large moves on the disk were not run. [Figures of many builds](figures-of-many-builds.md) has backups, overload and other rows.
These ran on the same kind of machine, a few commits before c24c4127:

| | result | target |
|---|---|---|
| `BenchmarkEvents`, 10,000 listeners: an event's p99, ms | 46, 46, 42 | 100: met |
| cores of its group; the same with one listener | 0.28, 0.27, 0.29; 0.26, 0.27, 0.28 | no more: 2 to 7% more |
| `BenchmarkUsers`: the rate with a token each, over that with one | 88, 82, 84% | 80%: met |
| `BenchmarkRequests`, 10,000 a second: the median wait, over a call's | 2.06, 2.05, 2.06 | 2: **missed** |
| a million instances' rate, over plain services', on a saturated machine | 45\*, 42\*, 44% | 85%: **missed** |
