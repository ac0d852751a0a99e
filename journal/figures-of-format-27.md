# The figures of format 27

In the first three series, this build ran in turn with the last release, 4810e2f4, three times each. Each series had its own quiet machine of 32 cores, with one disk for all replicas.
Each pair of runs had a new seed, and each build ran its own `meridian bench`. **Every run passed, and finished all its moves.**
A star marks a run in which the machine was denied over a core on average. Values are in the order of the seeds.

| series | this build | seeds | its CPUs waited for the host's, s: 4810e2f4; this build |
|---|---|---|---|
| [cooling](#cooling) | 1d960740 | 27101 to 27103 | 5.3, 2.2, 3.6; 8.1, 2.2, 0.9 |
| [a large order](#a-large-order-on-busy-groups) | aff6f49d | 27201 to 27203 | 0.6, 1.2, 9.9; 1.1, 3.2, 4.0 |
| [many moves](#many-moves) | 59928a7c | 27301 to 27303 | 8.9, 15, 5.3; 3.4, 28, 4.2 |

Workloads were shortened as each part says. No rate or size was changed. A shorter run makes the share of refused calls larger.

## Cooling

`surge` ran for 34 s, with its surge at 25 in place of 50. That leaves the autopilot half the time to stage its copies. `hot-group` ran for 16 s, with its surge at 3 and its order at 8.
`cool-unrefused` ran for 14 s. It has three groups of 7 with a core for each replica. From second 5, one group is offered about one and a half times what it can do.

| workload | figure | 4810e2f4 | this build | target |
|---|---|---|---|---|
| `surge --autopilot` | `cooled_s` | 3, 0, 2 | 1, 3, 1 | 2: **missed** in one |
| | calls refused | 1,064; 1,896; 1,968 | 0; 5,912 (4.2%); 0 | none: **missed** in one |
| | longest wait, ms | 514, 2309, 495 | 445, 1671, 244 | |
| | from the surge to the order, s | 0.70, -19, 0.83 | 0.25, 1.14, 0.28 | |
| | the order, s | 1.3, 6.1, 1.2 | 1.2, 2.0, 1.0 | |
| `cool-unrefused --autopilot` | calls refused | 7.7, 4.1, 4.1% | none | none: met |
| | longest wait, ms | 588, 827, 727 | 361, 352, 313 | 500: met |
| | `cooled_s` | 3, 2, 2 | 1, 1, 1 | |
| | from the surge to the order, s | 1.59, 0.72, 0.62 | 0.22, 0.22, 0.22 | |
| `hot-group` | `cooled_s` | 1, 1, 1 | 1, 1, 1 | 1: met |
| | stall, ms | 341, 382, 338 | 266, 250, 223 | 400: met |
| | the order, s | 1.6, 1.1, 1.0 | 1.2, 0.8, 0.8 | |
| | longest wait, ms | 563, 831, 555 | 470, 473, 616 | |
| | calls refused | 17.2, 15.7, 16.4% | 12.8, 12.6, 10.7% | |

**The second `surge` is worse than any run of the release in calls refused, and was not traced.** The p99 was already 1.1 s in the second before the surge.
With that seed the release had a wait of 2.3 s before its surge too, and moved two services at second 6, which is why its `cooled_s` is 0.

## A large order on busy groups

`busy-order` ran for 35 s. Only this build ran with `--control`. No leader changed.

| figure | 4810e2f4 | this build | target |
|---|---|---|---|
| longest wait, ms | 1995, 1194, 2430 | 124, 86, 91 | |
| the same in the control | | 29, 30, 31 | |
| longest stall, ms | 1830, 1190, 2307 | 124, 77, 91 | |
| the stalls' p99 above the control's, ms | | 102, 47, 65 | 25: **missed** |
| `bystander_p99_ratio` | 45, 26, 64 | 4.8, 2.6, 2.1 | 1.5: **missed** |
| the same in the control | | 1.1, 0.9, 1.2 | |
| the urgent order, s | 20.8, 15.1, 17.8 | 0.46, 0.43, 0.52 | 1: met |
| the large order, s | 21.6, 16.2, 18.7 | 13.6, 9.3, 8.8 | 15: met |
| calls refused | 3.4%, none, none | none | none: met |
| largest replica, MiB | 794, 785, 787 | 833, 788, 804 | 1,024: met |

In the first two runs, most of the longest wait went to flushes: 78 and 47 ms. In the third, a node of the idle destination did not run for 46 ms, 0.4 s after the order.
The first run's flushes stayed slow for 6 s after its order had ended. All 21 replicas share the disk.

## Many moves

`drain-tiny` is `drain` with one core for each replica. `drain-small` is the same with 1,000 services of 64 to 512 KiB, which go to one other group.
They ran for 17 and 15 s, and the release for 35 and 21 s. Three of the release's orders outlasted that, by at most 3 s.
`storm` ran for 25 s, without the leaders that it kills from second 30 on. No call was refused in any run.

| workload | figure | 4810e2f4 | this build | target |
|---|---|---|---|---|
| `drain-tiny` | the order, s | 32.8, 31.5, 29.4 | 5.5, 5.6, 5.6 | 7: met |
| | stall, ms | 352, 202, 245 | 68, 46, 43 | 60: **missed** in one |
| | largest replica, MiB | 578, 579, 586 | 648, 649, 647 | 1,024: met |
| `drain-small` | the order, s | 16.3, 14.4, 14.9 | 4.3, 4.2, 3.9 | 3: **missed** |
| | stall, ms | 454, 95, 346 | 58, 58, 59 | 60: met |
| | changes of leader | 1, 1, 1 | none | none: met |
| `storm` | the order, s | 7.3, 6.3, 6.1 | 5.2, 4.1\*, 4.2 | 4: **missed** |
| | stall, ms | 2515, 1894, 1905 | 1157, 1389\*, 1193 | 1,000: **missed** |
| | largest replica, MiB | 374, 380, 372 | 442, 430\*, 424 | 1,024: met |

## The large order again, with and without shorter stints

`busy-order` ran for 23 s with no control, on another machine, with seeds 27401 to 27403. 4545b859 ran in turn with the same build less 1f33db3f, which shortened background work's stints.
Every run passed, with no call refused and no change of leader. Its CPUs waited 2 to 7.5 s for the host's.

| figure | 4545b859 | without 1f33db3f |
|---|---|---|
| longest wait, ms | 150, 61, 86 | 220, 131, 70 |
| `bystander_p99_ratio` | 3.6, 1.6, 1.9 | 4.6, 3.5, 1.6 |
| the urgent order, s | 0.58, 0.48, 0.66 | 0.44, 0.64, 0.41 |
| the large order, s | 18.3, 8.9, 10.4 | 15.7, 22.8, 9.4 |

The runs can't tell the two apart. In the three worst, the longest wait went mostly to flushes, and the order outlasted the traffic, so their waits may be understated.
**So the large order missed its 15 s in one of this build's six runs.**

## Faults and queries

2fbcb43c ran alone, not in turn with the release, with seeds 27501 to 27503. Every run passed.
The machine's CPUs waited 85, 77 and 89 s for the host's, which is much. Most of that was during `sick-leader`.

`lost-zone` ran for 31 s, with its second order and the cut at 20 in place of 30. `sick-leader` ran for 21 s, with its fault at 4 and its order at 5.
`peak-return-leader` ran for 32 s. Three followers of one of two busy groups are away for 20 s. Its leader is killed at second 27, 4 s after their return. No call was refused in these three.

| workload | longest wait, ms | target | changes of leader |
|---|---|---|---|
| `lost-zone` | 507, 661, 582\* | 600: **missed** in one | 2, 2, 4\* |
| at the kill alone | 184, 161, 324\* | | |
| `sick-leader` | 353\*, 246\*, 258\* | 600: met | 1, 1, 1 |
| `peak-return-leader` | 227, 172, 137 | 500: met | 1, 1, 1 |
| in the four seconds from 22, as the three return | 53, 58, 46 | | |

`hot-reads` ran for only 7 s, so a rate just over the group's capacity could pass unrefused. Each read computes for 200 µs, beside 500 writes a second.

| reads offered a second | runs | reads refused | their p99, ms | the writes' p99, ms |
|---|---|---|---|---|
| none | 3 | | | 2.1, 2.4, 2.3 |
| 16,000 queries | 1 | none | 10 | 4.2 |
| 20,000 queries | 3 | none | 19, 14, 13 | 4.8, 4.4, 4.7 |
| 24,000 queries | 1 | 5.3% | 254 | 5.2 |
| 28,000 queries | 1 | 21% | 255 | 5.8 |
| 3,500 calls | 1 | none | 176 | 176 |
| 4,000 calls | 1 | none | 43 | 43 |
| 4,500 calls | 1 | 11% | 420 | 420 |

With none refused, queries carry 5.0 times the reads that calls do, which just meets the target of 5. Overloaded, they answer about 5.6 times as many.
At 20,000 the writes' p99 is 2.3, 1.8 and 2.0 times that with no reads, which **misses** the target of 1.5.

## After the changes to the budget, the copies and the gaps

Those changes had had only single runs, of which some looked worse. So each series here ran in turn with a518d950, which is from before them, with a new seed for each pair.
Both were built with the profile, and each series had a fresh quiet machine of 32 cores. **Every run passed.** No call was refused unless a table says so, and no run has a star.

### The large order

`busy-order` ran for 23 s, with b3763650 and seeds 27601 to 27603. Each run on the disk wrote about 13 GiB with its loading, so all met the point, near 8 GiB, at which that disk's flushes turn slow.

| | figure | a518d950 | this build |
|---|---|---|---|
| in memory | the large order, s | 11.2, 6.3, 6.3 | 5.6, 5.8, 4.7 |
| | the urgent order, s | 0.59, 0.37, 0.29 | 0.31, 0.39, 0.34 |
| | longest wait, ms | 119, 52, 54 | 60, 67, 47 |
| | `bystander_p99_ratio` | 5.2, 1.9, 1.9 | 2.8, 2.2, 2.8 |
| | their p99 during the order, ms | 70, 37, 36 | 38, 40, 30 |
| on the disk | the large order, s | 14.6, 8.2, 8.7 | 11.1, 7.6, 10.4 |
| | the urgent order, s | 0.51, 0.45, 0.36 | 0.47, 0.39, 0.31 |
| | longest wait, ms | 131, 123, 68 | **184**, 93, **156** |
| | `bystander_p99_ratio` | 5.4, 3.0, 3.7 | **7.0, 3.4, 8.3** |
| | their p99 during the order, ms | 75, 72, 47 | **120**, 66, **98** |

In memory the order is shorter, and the waits are alike. **On the disk the waits were worse in two pairs of three.** All six longest waits there fell between seconds 14 and 16, and five went mostly to flushes.

### Large services

1c3d8a7e ran in memory, with seeds 27611 to 27613. `four-gigabytes` ran for 19 s with its order at 6, and `busy-gigabyte` for 16 s.

| workload | figure | a518d950 | this build | target |
|---|---|---|---|---|
| `four-gigabytes` | the move, s | 21.2, 6.9, 7.1 | 8.4, 7.6, 7.5 | 10: met |
| | stall, ms | 18, 62, 19 | 15, 16, 19 | |
| | `bystander_p99_ratio` | 1.6, 2.7, 1.9 | 1.8, 1.9, 1.7 | 1.5: **missed** |
| `busy-gigabyte` | the move, s | 9.3, 8.2, 7.6 | 8.8, 10.0, 8.5 | 5: **missed** |
| | stall, ms | 42, 32, 30 | 23, 25, 23 | |
| | `bystander_p99_ratio` | 0.94, 0.94, 0.92 | 0.87, 0.74, 0.81 | 1.5: met |

**Both moves are about half a second longer at the median,** and their stalls are shorter. The move of 21.2 s outlasted its traffic, and was not traced.
It was its machine's first run, so the single runs of 11.6 and 18.1 s may have measured a machine whose memory had not been touched yet. That is a guess.

### Faults at the peak

`peak-faults` ran for 43 s on the disk, with 1c3d8a7e and seeds 27621 to 27623. The three replicas were killed at second 3, the order came at 23, and the leader was killed at 33. Each run wrote 11 to 13 GiB, and no slow flushes showed.

| figure | a518d950 | this build | target |
|---|---|---|---|
| longest wait, ms | 295, 218, 163 | 189, 173, 228 | 500: met |
| the order, s | 3.8, 2.7, 1.7 | 1.7, 0.9, 2.3 | |
| stall, ms | 295, 133, 122 | 150, 136, 169 | |
| the highest median of a second after the leader's kill, ms | 24, 24, 22 | 23, 23, 24 | |

An earlier run with the [shorter gaps](the-wait-on-small-machines.md) had medians of 83 to 214 ms after the kill. That did not come again in these three.

### Further series

These are from a summary of the runs. Their seeds and the host's waits were not kept. The first four ran in turn with a518d950, and "this build" is between b3763650 and f1f8b04d.

| figure | a518d950 | this build | target |
|---|---|---|---|
| `busy-order` on the disk, a second series: longest wait, ms | 133, 519, 64 | 100, 79, 84 | 25 above the control's 30: **missed** |
| `hot-group`: stall, ms | 427, 276, 225 | 208, 206, 194 | 400: met |
| `cool-unrefused`: longest wait, ms | 333, 359, 357 | 329, 284, 246 | 500: met |
| `throughput` at 250,000 calls/s: CPU for a call, µs | 92, 92, 91 | 93, 92, 92 | 50: **missed** |

409739d9 then ran alone. `surge` cooled in 1 s three times, with none refused, and longest waits of 542, 193 and 178 ms.
Five seeds of `wander` refused no call, and their longest wait was 821 ms. In one run of `busy-order --control`, the stalls' p99 was 125 ms above the control's.
