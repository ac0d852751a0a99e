# One machine, after the profiles

000ee26f and 6f67fbe1 ran in turn, three times each, on virtual machines of 32 cores that ran nothing else. Both were built with plain `go build`. 6f67fbe1 ran only `hot-group` and `throughput --scale 0.6`.
For the others, compare [the last series](one-machine-after-the-redesign.md), which was on another machine. Every run passed, and finished all its moves.

Only `duration` was changed, but for two workloads. `many-modules` got a `kill` of `all` at 4 s, for 100 ms, and `throughput` ran once more with `modules = 101`. Those two had `--cache`.
A time limit left only two runs of the last four workloads. A first try at `storm`, cut to 30 s, was refused: its last fault is due at 30 s.

| workload | build | offered | rejected | p50; p99; max, ms | CPU a call, µs | stolen cores, mean | moves done; slowest order, s | longest stall, ms | cooled, s |
|---|---|---|---|---|---|---|---|---|---|
| `hot-group`, 30 s | 6f67fbe1 | 640,000 | 86,592 | 38; 926; 1219 | 813 | 0.34 | 40; 2.2 | 1219 | 4 |
| | | | 74,720 | 42; 696; 977 | 787 | 0.09 | 40; 1.6 | 689 | 9 |
| | | | 76,776 | 42; 623; 842 | 799 | 0.24 | 40; 1.6 | 667 | 8 |
| | 000ee26f | | 73,936 | 44; 340; 752 | 821 | 0.41 | 40; 1.9 | 363 | 3 |
| | | | 74,288 | 39; 276; 674 | 807 | 0.03 | 40; 1.6 | 324 | 2 |
| | | | 71,680 | 39; 340; 579 | 806 | 0.04 | 40; 1.9 | 421 | 2 |
| `throughput --scale 0.6`, 8 s | 6f67fbe1 | 1,200,000 | 0 | 22; 74; 122 | 157 | 0.21 | | | |
| | | | 0 | 21; 75; 120 | 158 | 0.05 | | | |
| | | | 0 | 37; 119; 208 | 154 | 2.01 | | | |
| | 000ee26f | | 0 | 16; 63; 112 | 151 | 0.03 | | | |
| | | | 0 | 17; 71; 120 | 152 | 0.04 | | | |
| | | | 18,848 | 24; 131; 222 | 151 | 1.28 | | | |
| `surge --autopilot`, 66 s | 000ee26f | 269,200 | 2,344 | 19; 204; 608 | 2774 | 0.01 | 2; 1.2 | 220 | 9 |
| | | | 2,000 | 17; 182; 464 | 2637 | 0.01 | 2; 1.2 | 203 | 7 |
| | | | 1,816 | 12; 156; 575 | 2660 | 0.01 | 2; 1.2 | 171 | 3 |
| `storm`, 31 s | 000ee26f | 1,488,000 | 0 | 30; 782; 1407 | 492 | 0.08 | 500; 10.1 | 1407 | 15 |
| | | | 0 | 48; 1180; 2231 | 484 | 1.49 | 500; 11.0 | 2231 | no |
| | | | 5,536 | 30; 1114; 1877 | 492 | 0.04 | 500; 8.6 | 1877 | 9 |
| `lost-zone`, whole | 000ee26f | 5,624,992 | 104,096 | 63; 1589; 4276 | 171 | 0.67 | 400; 1.8 | 898 | 1 |
| | | | 0 | 60; 1450; 3734 | 170 | 0.20 | 400; 1.6 | 789 | 1 |
| | | | 0 | 64; 1729; 4044 | 168 | 0.34 | 400; 1.5 | 845 | 1 |
| `many-modules`, 10 s | 000ee26f | 30,000 | 0 | 2.7; 2163; 2269 | 2142 | 0.01 | | | |
| | | | 0 | 2.7; 2261; 2369 | 2080 | 0.02 | | | |
| | | | 0 | 2.9; 2294; 2393 | 2130 | 0.01 | | | |
| `throughput --scale 1.2`, 6 s | 000ee26f | 1,800,000 | 688,192 | 73; 758; 951 | 132 | 0.11 | | | |
| | | | 693,856 | 70; 750; 990 | 131 | 0.16 | | | |
| the same with 101 modules | 000ee26f | 1,800,000 | 1,009,056 | 91; 766; 906 | 188 | 0.04 | | | |
| | | | 1,089,568 | 115; 1081; 1303 | 204 | 0.14 | | | |
| `lost-leader`, 16 s | 000ee26f | 400,000 | 0 | 6.9; 20; 139 | 364 | 0.01 | 1; 3.5 | 139 | no |
| | | | 0 | 6.9; 97; 140 | 359 | 0.00 | 1; 3.7 | 140 | no |
| `light`, 8 s | 000ee26f | 64,000 | 0 | 7.8; 13.6; 24 | 1431 | 0.01 | | | |
| | | | 0 | 8.2; 24.3; 102 | 1399 | 0.02 | | | |

The best rate was not searched for. It is the rate answered in six seconds of overload, the slow first one included: with one module the other five had 182,000 to 213,000.
`lost-leader` was too short to show `cooled_s`. In `surge` the moves took 1.2 s, but single seconds after them had a p99 over 100 ms, which starts the count of calm seconds again.

**Backups.** One group of 7 had 256 services of 4 MiB, with values of 1 KiB. Clients made 30,000 writes a second for 26 s, with a skew of 0.7 over services and 0.9 over keys.
The first backup began after 9 s, and the second 4 s after its end. The p99 is the mean of each second's.

| first, s | p99 before; during, ms | second, s |
|---|---|---|
| 8.8 | 8.9; 26.5 | 13.2 |
| 5.9 | 7.7; 9.6 | 8.0 |
| 6.2 | 10.8; 10.6 | 8.0 |

## What got worse

Neither ran beside the older build.

- **`lost-zone` has longer waits:** 3.7 to 4.3 s, against 1.2 and 2.3, though it rejects fewer calls. While the zone is dead the p99 is about 20 ms. From second 13, when its replicas restart, it is 1.1 to 3.1 s for five or six seconds.
- **The second backup stored 1.0 GiB again,** in each run. [Before](backups.md#speed) it stored about 60 MiB, in 1.6 s, on another workload. By arithmetic that is the cause: here some 300,000 writes fall on 1,000 parts of 1 MiB between the two. The code that takes backups has not changed.
