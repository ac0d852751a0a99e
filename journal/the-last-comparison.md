# The last comparison

## 2e4c6c6a

It ran in turn with a6524238, and then with the released build, d62a20c, three times each. Each series had its own virtual machine of 32 cores, which ran nothing else.
The method and the workloads are [those of 575bd942](#575bd942), with the longer time limits. Each pair had a new seed. Every run passed, and finished all its moves.
A star marks a workload during which the machine was denied over a core on average.

| run | build | seed | its CPUs waited for the host's, s | stolen cores, mean: `throughput`; `hot-group`; `storm` |
|---|---|---|---|---|
| 1 | a6524238 | 8101 | 94 | 0.15; 0.08; 2.26\* |
| 2 | 2e4c6c6a | 8101 | 12 | 0.46; 0.02; 0.18 |
| 3 | a6524238 | 8102 | 5.1 | 0.04; 0.01; 0.10 |
| 4 | 2e4c6c6a | 8102 | 4.8 | 0.13; 0.02; 0.07 |
| 5 | a6524238 | 8103 | 51 | 0.18; 0.05; 0.81 |
| 6 | 2e4c6c6a | 8103 | 3.3 | 0.03; 0.01; 0.07 |
| 7 | d62a20c | 8301 | 51 | 2.83\*; 0.06; 0.20 |
| 8 | 2e4c6c6a | 8301 | 5.3 | 0.11; 0.02; 0.09 |
| 9 | d62a20c | 8302 | 3.0 | 0.06; 0.00; 0.03 |
| 10 | 2e4c6c6a | 8302 | 3.2 | 0.06; 0.01; 0.06 |
| 11 | d62a20c | 8303 | 23 | 0.10; 0.02; 0.32 |
| 12 | 2e4c6c6a | 8303 | 4.3 | 0.22; 0.01; 0.04 |

**`throughput --scale 0.6`** offers 1,200,000 calls.

| run | build | rejected | p50; p99; max, ms | CPU a call, µs | largest replica, MiB |
|---|---|---|---|---|---|
| 1 | a6524238 | 0 | 17; 52; 78 | 149 | 180 |
| 2 | 2e4c6c6a | 0 | 18; 45; 69 | 140 | 179 |
| 3 | a6524238 | 0 | 15; 35; 51 | 148 | 181 |
| 4 | 2e4c6c6a | 0 | 17; 42; 59 | 140 | 180 |
| 5 | a6524238 | 0 | 16; 38; 51 | 148 | 180 |
| 6 | 2e4c6c6a | 0 | 17; 45; 63 | 139 | 177 |
| 7\* | d62a20c | 21,408 | 2343; 6324; 8270 | 229 | 344 |
| 8 | 2e4c6c6a | 0 | 18; 37; 54 | 142 | 181 |
| 9 | d62a20c | 0 | 203; 383; 459 | 167 | 311 |
| 10 | 2e4c6c6a | 0 | 18; 42; 63 | 143 | 179 |
| 11 | d62a20c | 0 | 356; 545; 690 | 168 | 324 |
| 12 | 2e4c6c6a | 0 | 20; 52; 76 | 144 | 179 |

**`hot-group`** offers 640,000 calls, and orders 40 moves. "In overload" is the four seconds before the order, in each of which the grid is offered 28,000.

| run | build | rejected | p50; p99; max, ms | CPU a call, µs | the order, s | longest stall, ms | cooled, s | in overload: answered a second | each second's p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 | a6524238 | 55,000 | 34; 492; 628 | 757 | 1.2 | 598 | 1 | 19,046 | 204 to 257 |
| 2 | 2e4c6c6a | 64,520 | 32; 403; 659 | 770 | 1.1 | 393 | 1 | 16,954 | 123 to 181 |
| 3 | a6524238 | 55,504 | 33; 362; 570 | 753 | 1.3 | 466 | 1 | 18,876 | 203 to 241 |
| 4 | 2e4c6c6a | 60,568 | 33; 418; 623 | 758 | 1.2 | 458 | 1 | 18,038 | 118 to 137 |
| 5 | a6524238 | 56,184 | 35; 473; 654 | 753 | 1.3 | 654 | 2 | 19,178 | 187 to 287 |
| 6 | 2e4c6c6a | 54,232 | 30; 247; 478 | 737 | 0.9 | 255 | 1 | 18,294 | 112 to 157 |
| 7 | d62a20c | 20,547 | 3375; 7373; 10348 | 716 | 4.3 | 10348 | | 9,742 | 5210 to 7963 |
| 8 | 2e4c6c6a | 66,656 | 34; 643; 789 | 782 | 2.0 | 471 | 2 | 17,058 | 141 to 146 |
| 9 | d62a20c | 7,576 | 2089; 5702; 8574 | 637 | 4.7 | 7963 | | 11,024 | 4882 to 6586 |
| 10 | 2e4c6c6a | 61,344 | 34; 326; 672 | 760 | 1.3 | 407 | 1 | 17,586 | 116 to 150 |
| 11 | d62a20c | 5,875 | 2867; 6324; 8949 | 661 | 2.1 | 8949 | | 11,534 | 4850 to 6849 |
| 12 | 2e4c6c6a | 51,952 | 33; 367; 532 | 745 | 0.9 | 451 | 1 | 19,072 | 110 to 142 |

**`storm`** offers 1,488,000 calls, and orders 500 moves.

| run | build | rejected | p50; p99; max, ms | CPU a call, µs | slowest order, s | longest stall, ms | cooled, s |
|---|---|---|---|---|---|---|---|
| 1\* | a6524238 | 0 | 101; 2343; 4334 | 476 | 24.8 | 4334 | no |
| 2 | 2e4c6c6a | 0 | 24; 975; 2057 | 468 | 6.0 | 2057 | 6 |
| 3 | a6524238 | 0 | 25; 639; 1469 | 475 | 8.8 | 1469 | 7 |
| 4 | 2e4c6c6a | 0 | 30; 696; 1299 | 446 | 5.9 | 1299 | 15 |
| 5 | a6524238 | 0 | 33; 1155; 2355 | 477 | 7.9 | 2355 | 8 |
| 6 | 2e4c6c6a | 0 | 22; 897; 2003 | 466 | 5.5 | 2003 | 6 |
| 7 | d62a20c | 18,161 | 1212; 14680; 22512 | 640 | 29.3 | 22512 | |
| 8 | 2e4c6c6a | 0 | 28; 1081; 1838 | 488 | 8.0 | 1838 | 9 |
| 9 | d62a20c | 3,805 | 489; 3752; 12726 | 552 | 22.8 | 12843 | |
| 10 | 2e4c6c6a | 3,661 | 26; 1311; 2260 | 480 | 8.6 | 2260 | 7 |
| 11 | d62a20c | 29,896 | 659; 9372; 13433 | 596 | 26.0 | 13405 | |
| 12 | 2e4c6c6a | 0 | 23; 659; 1500 | 465 | 5.5 | 1500 | 6 |

Leaving out the starred runs:

- **Against a6524238,** a call of `throughput` costs 6% less CPU. The stall of `hot-group` is under 500 ms in all six runs, where the older build's was in one of three.
  The moves of `storm` took under 6 s in place of 8 or 9. But two runs on the second machine took as long as the older build's, so that gain is not certain. Its stalls overlap.
- **Against d62a20c,** the p99 of `throughput` is about a tenth, at 14% less CPU. The stall of `hot-group` is a twentieth, and the moves of `storm` take under a third of the time in the median.
  But `hot-group` rejects 8 to 10% of its calls in place of 1 to 3%, and an answered call there costs 9 to 19% more CPU.

### What got worse

- **An overloaded group answers fewer calls than at a6524238.** The whole grid answered 11, 4 and 5% fewer in those seconds, and their p99 was about 40% lower. Two of the three pairs rejected more over the run.
  That supports [an earlier suspicion](a-calls-targets.md#overload-a-pause-and-a-lost-leader), though run 12 reached the older rate. The guess is [the shorter entries](entry-budget.md#later-long-entries-in-a-backlog-of-long-calls) that cut the stall. That change was not run by itself here.
- The median wait of `throughput` is 1 ms longer in each pair with a6524238, and its p99 is 7 ms longer in two.
- One `storm` rejected 3,661 calls, and another took 15 s to cool. Neither was starved, and no cause was looked for.

### Backups

One group of 7 held 256 services of 4 MiB, and took 30,000 writes/s. A first backup began after 8 s. It went in turn to a folder in memory and to the replicas' disk, on a third such machine.
The time is the whole command's, and the rate is 1,024 MiB over it. The p99 is the mean of each second's, for five seconds before the backup and during it. **The load was stopped after the backup, so its state was not read back.**

| place | seed | CPUs waited, s | took, s | MiB/s | p99 before → during, ms | times |
|---|---|---|---|---|---|---|
| memory | 8201 | 2.0 | 5.96 | 172 | 11.6 → 11.8 | 1.02 |
| disk | 8201 | 0.5 | 4.72 | 217 | 8.3 → 10.4 | 1.25 |
| memory | 8202 | 0.3 | 4.55 | 225 | 8.7 → 9.7 | 1.11 |
| disk | 8202 | 0.3 | 5.17 | 198 | 7.5 → 10.7 | 1.43 |
| memory | 8203 | 0.5 | 4.77 | 215 | 8.8 → 10.4 | 1.18 |
| disk | 8203 | 0.2 | 5.04 | 203 | 8.7 → 13.5 | 1.55 |

The targets are 200 MiB/s and 1.5 times. Each place's median meets both. **One run to each missed the rate, and one to the disk the p99.** No second's p99 was over 18 ms. Most of the rise comes from sharing the disk.

### Where the manual's figures come from

| rows of [performance.md](../docs/performance.md#on-one-machine) | commit | page |
|---|---|---|
| `hot-group`, `storm`, `throughput --scale 0.6`, a first backup | 2e4c6c6a | above |
| `four-gigabytes`, staged or not | 61b731e6 | [the-main-jobs-targets](the-main-jobs-targets.md) |
| `drain` | 1d8b551f, then 61b731e6 | the same |
| the best rate, `throughput --scale 1.8`, `blip`, `light` | 5f4ca485 | [a-calls-targets](a-calls-targets.md) |
| plain HTTP | e92b0f5e | the same. The host starved much of that series |
| the next backup | not recorded; before chunks went to the disk in pieces | [backups](backups.md#under-scattered-writes). The first run is starred for the 234 s that it was denied |
| `lost-zone` | a build shortly before c6391ab9 | three runs, with longest waits of 1.5, 0.99 and 0.84 s, and no call rejected |
| `surge`, `lost-leader`, `sick-leader`, `throughput --scale 1.2`, `many-modules` | 575bd942 | [below](#the-other-workloads) |

## 575bd942

575bd942 ran in turn with the released build, d62a20c, and then with the first working one, 2915993, three times each. Each series had its own virtual machine of 32 cores, which ran nothing else.
All were built with plain `go build`. Each build ran its own `bench`, with its own service and checks, so a difference may also come from those. The three workloads' files are the same in all.

Only `duration` was changed, [as before](one-machine-after-the-profiles.md): `throughput --scale 0.6` to 8 s, `hot-group` to 30 s and `storm` to 31 s. A run was those three, in that order.
With their start and their checks they were allowed 45, 70 and 100 s in the first series, and 38, 62 and 88 s in the second. One `storm` of d62a20c timed out. All the others passed, and finished all their moves.

### Against the old builds

Runs are in the order in which they ran. The first two were starved by the host, the old build's more, so that pair says little. 2915993 doesn't report stolen cores, and neither old build reports `cooled_s`.

| run | build | its CPUs waited for the host's, s | stolen cores, mean: `throughput`; `hot-group`; `storm` |
|---|---|---|---|
| 1 | d62a20c | 755 | 4.96; 1.22; no report |
| 2 | 575bd942 | 265 | 5.25; 3.03; 2.79 |
| 3 | d62a20c | 2.8 | 0.01; 0.01; 0.05 |
| 4 | 575bd942 | 1.5 | 0.02; 0.01; 0.02 |
| 5 | d62a20c | 16 | 0.01; 0.01; 0.44 |
| 6 | 575bd942 | 2.8 | 0.07; 0.01; 0.04 |
| 7 | 2915993 | 41 | |
| 8 | 575bd942 | 1.5 | 0.04; 0.01; 0.02 |
| 9 | 2915993 | 1.1 | |
| 10 | 575bd942 | 1.7 | 0.01; 0.01; 0.04 |
| 11 | 2915993 | 1.1 | |
| 12 | 575bd942 | 1.8 | 0.02; 0.01; 0.03 |

**`throughput --scale 0.6`** offers 1,200,000 calls.

| run | build | rejected | p50; p99; max, ms | CPU a call, µs | largest replica, MiB |
|---|---|---|---|---|---|
| 1 | d62a20c | 31,168 | 2900; 7078; 8606 | 235 | 333 |
| 2 | 575bd942 | 0 | 37; 96; 126 | 137 | 184 |
| 3 | d62a20c | 0 | 202; 375; 477 | 162 | 313 |
| 4 | 575bd942 | 0 | 14; 34; 52 | 146 | 182 |
| 5 | d62a20c | 0 | 157; 295; 354 | 165 | 308 |
| 6 | 575bd942 | 0 | 15; 35; 53 | 147 | 181 |
| 7 | 2915993 | 0 | 45; 108; 160 | 150 | 271 |
| 8 | 575bd942 | 0 | 15; 35; 51 | 144 | 182 |
| 9 | 2915993 | 0 | 24; 48; 66 | 145 | 268 |
| 10 | 575bd942 | 0 | 14; 29; 41 | 147 | 181 |
| 11 | 2915993 | 0 | 25; 55; 85 | 146 | 269 |
| 12 | 575bd942 | 0 | 14; 31; 39 | 147 | 180 |

**`hot-group`** offers 640,000 calls, and orders 40 moves.

| run | build | rejected | p50; p99; max, ms | CPU a call, µs | the order, s | longest stall, ms | cooled, s |
|---|---|---|---|---|---|---|---|
| 1 | d62a20c | 31,639 | 4260; 8913; 12791 | 730 | 4.2 | 12791 | |
| 2 | 575bd942 | 65,864 | 58; 557; 695 | 753 | 1.8 | 695 | 6 |
| 3 | d62a20c | 8,800 | 2540; 5898; 8641 | 653 | 4.7 | 8641 | |
| 4 | 575bd942 | 47,784 | 34; 360; 467 | 740 | 1.5 | 467 | 2 |
| 5 | d62a20c | 6,360 | 2212; 5571; 7995 | 639 | 3.0 | 7995 | |
| 6 | 575bd942 | 55,952 | 32; 387; 621 | 744 | 1.4 | 621 | 1 |
| 7 | 2915993 | 0 | 31; 1827; 2053 | 662 | 3.4 | 2053 | |
| 8 | 575bd942 | 50,616 | 32; 524; 657 | 737 | 1.6 | 518 | 2 |
| 9 | 2915993 | 0 | 87; 7045; 7206 | 753 | 2.9 | 5437 | |
| 10 | 575bd942 | 48,624 | 34; 532; 646 | 737 | 1.7 | 441 | 2 |
| 11 | 2915993 | 0 | 233; 9896; 10158 | 766 | 6.5 | 8840 | |
| 12 | 575bd942 | 55,656 | 34; 479; 594 | 749 | 1.6 | 547 | 2 |

**`storm`** offers 1,488,000 calls, and orders 500 moves.

| run | build | rejected | p50; p99; max, ms | CPU a call, µs | slowest order, s | longest stall, ms | cooled, s |
|---|---|---|---|---|---|---|---|
| 1 | d62a20c | | | | **timed out:** 498 had ended after 53 | | |
| 2 | 575bd942 | 0 | 40; 1294; 2276 | 458 | 8.7 | 2276 | 8 |
| 3 | d62a20c | 0 | 340; 3162; 4867 | 536 | 34.3 | 5048 | |
| 4 | 575bd942 | 0 | 24; 741; 1676 | 480 | 11.5 | 1676 | 7 |
| 5 | d62a20c | 32,109 | 655; 7635; 19154 | 549 | 27.2 | 19168 | |
| 6 | 575bd942 | 0 | 24; 795; 1508 | 477 | 8.3 | 1508 | 6 |
| 7 | 2915993 | 0 | 74; 3047; 4907 | 507 | 14.4 | 4907 | |
| 8 | 575bd942 | 0 | 22; 680; 1454 | 479 | 8.3 | 1454 | 7 |
| 9 | 2915993 | 0 | 44; 745; 1574 | 491 | 9.3 | 1574 | |
| 10 | 575bd942 | 0 | 22; 840; 1838 | 474 | 6.4 | 1838 | 6 |
| 11 | 2915993 | 0 | 41; 844; 1870 | 488 | 10.4 | 1870 | |
| 12 | 575bd942 | 0 | 24; 545; 1180 | 472 | 7.7 | 1180 | 7 |

Leaving out the starved pair:

- **Against d62a20c,** the p99 of `throughput` is about a tenth, the stall of `hot-group` a fifteenth, and the moves of `storm` take a third of the time. But `hot-group` rejects 7 to 9% of its calls in place of 1%, and an answered call there costs 15% more CPU.
- **Against 2915993, a call costs the same CPU.** The median wait of `throughput` and `storm` is about half, and a replica in `throughput` needs a third less memory. The moves of `storm` are faster, but its stalls overlap with the old ones.
  In `hot-group` the old build rejects nothing, and lets calls wait for up to 10 s instead.
- **The stall of `hot-group` is longer than at 000ee26f:** 441 to 621 ms, against [324 to 421](one-machine-after-the-profiles.md). It rejects fewer calls, 8% against 11%. Those two builds did not run side by side, and the cause was not looked for.

### The other workloads

575bd942 ran alone, on a third such machine. Each workload ran once, and a time limit left room for a second run of four. Every run passed, and finished all its moves.
The host starved the first runs: the CPUs waited 615 s during the first three and 397 s during the next three, and then 0.8, 9.9 and 3.7 s for each further three.
`many-modules` got a `kill` of `all` at 4 s, for 100 ms. It and the run with 101 modules had `--cache`, which began empty. A later change to hand-overs (3c75b896) is in none of these runs.

| workload | offered | rejected | p50; p99; max, ms | CPU a call, µs | stolen cores, mean | moves done; slowest order, s | longest stall, ms | bystanders' p99 | cooled, s |
|---|---|---|---|---|---|---|---|---|---|
| `lost-zone`, whole | 5,624,992 | 0 | 68; 2146; 3054 | 163 | 5.53 | 400; 3.2 | 745 | 4.5× | no |
| | | 0 | 21; 692; 1075 | 173 | 0.16 | 400; 3.0 | 634 | 10.5× | 1 |
| `four-gigabytes`, 50 s | 650,000 | 0 | 14; 171; 303 | 441 | 2.49 | 1; 46.6 | 303 | 18.6× | 4 |
| | | 0 | 7.5; 43; 75 | 393 | 0.00 | 1; 25.2 | 70 | 5.7× | 0 |
| `four-gigabytes --staged`, 15 s | 195,000 | 0 | 9.5; 29; 85 | 326 | 1.80 | 1; 1.6 | 68 | 3.2× | 0 |
| `sick-leader`, whole | 1,800,000 | 0 | 56; 1589; 3019 | 226 | 12.19 | 100; 3.4 | 3195 | 0.9× | 4 |
| | | 0 | 14; 365; 737 | 251 | 0.04 | 100; 0.8 | 91 | 0.1× | 0 |
| `throughput --scale 1.2`, 6 s | 1,800,000 | 321,664 | 185; 659; 1044 | 103 | 0.96 | | | | |
| | | 359,776 | 231; 831; 1448 | 109 | 0.26 | | | | |
| the same with 101 modules | 1,800,000 | 539,648 | 270; 848; 1353 | 126 | 0.02 | | | | |
| `surge --autopilot`, 66 s | 269,200 | 2,528 | 11; 202; 426 | 2410 | 0.00 | 2; 0.9 | 190 | 2.6× | 3 |
| backups, 36 s | 720,180 | 0 | 5.8; 1212; 1409 | 266 | 0.01 | | | | |
| `light`, 8 s | 64,000 | 0 | 8.7; 21; 89 | 1359 | 0.01 | | | | |
| `lost-leader`, 16 s | 400,000 | 0 | 7.8; 35; 173 | 342 | 0.01 | 1; 3.4 | 173 | 9.4× | no |
| `many-modules`, 10 s | 30,000 | 0 | 3.3; 2376; 2483 | 2254 | 0.04 | | | | |

**Backups** had [the same load as before](one-machine-after-the-profiles.md), for 24 s. Four began at 9.0, 17.6, 24.4 and 30.0 s, the third with `--rate 0`. They took 4.4, 6.2, 5.5 and 4.4 s.
The first three added 1.0 GiB each, and the fourth 826 MiB. The mean of each second's p99 was 449 ms before the first, and 9.8 ms during it.

#### What got worse, or is not explained

None of these ran beside an older build, and no cause was looked for.

- **`four-gigabytes` is faster, but bystanders pay more.** Unstarved, it took 25.2 s with their p99 at 5.7 times its usual, and a stall of 70 ms. [Before](one-rate.md#results) it was 34.9 s, 1.48 times and 20 ms.
- **The backups' load had waits of 1.4 s with no backup running,** on a machine that was not starved. The p99 before the first backup used to be 8 to 11 ms. So this run can't say what a backup adds to it.
- **The fourth backup stored 826 MiB,** though only 5 writes a second were offered after the third began. ([That was not so](patches-in-backups.md).)
- The slowest order of `lost-zone` took 3.0 s, against 1.5 to 1.8.
- In overload, `throughput` answers 30% more, but its median wait is about 200 ms in place of 70.

## Not measured again

2e4c6c6a did not run beside 2915993. [140 groups](many-groups.md#the-day-in-seconds) and [an upgrade under load](checking-upgrades.md#the-run-on-which-the-bridge-was-pinned) have figures of earlier builds only.
