# The figures of format 27

This build ran in turn with the last release, 4810e2f4, three times each. Each series had its own quiet machine of 32 cores, with one disk for all replicas.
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

## A second series of `busy-order`

It asked whether the shorter stints of 1f33db3f do harm. The traffic was cut to 23 s, there was no control, and the two builds alternated. None refused a call.

| | 4545b859 | with 1f33db3f undone |
|---|---|---|
| longest wait, ms | 150, 61, 86 | 220, 131, 70 |
| bystanders' p99 | 3.6, 1.6, 1.9× | 4.6, 3.5, 1.6× |
| the large order, s | 18.3, 8.9, 10.4 | 15.7, 22.8, 9.4 |

Undoing it gains nothing that shows, so it stays. The three worst runs were the three in which the shared disk's flushes were slow.
