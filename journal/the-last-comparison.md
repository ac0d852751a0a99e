# The last comparison

575bd942 ran in turn with the released build, d62a20c, and then with the first working one, 2915993, three times each. Each series had its own virtual machine of 32 cores, which ran nothing else.
All were built with plain `go build`. Each build ran its own `bench`, with its own service and checks, so a difference may also come from those. The three workloads' files are the same in all.

Only `duration` was changed, [as before](one-machine-after-the-profiles.md): `throughput --scale 0.6` to 8 s, `hot-group` to 30 s and `storm` to 31 s. A run was those three, in that order.
With their start and their checks they were allowed 45, 70 and 100 s in the first series, and 38, 62 and 88 s in the second. One `storm` of d62a20c timed out. All the others passed, and finished all their moves.

## Against the old builds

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

## The other workloads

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

### What got worse, or is not explained

None of these ran beside an older build, and no cause was looked for.

- **`four-gigabytes` is faster, but bystanders pay more.** Unstarved, it took 25.2 s with their p99 at 5.7 times its usual, and a stall of 70 ms. [Before](one-rate.md#results) it was 34.9 s, 1.48 times and 20 ms.
- **The backups' load had waits of 1.4 s with no backup running,** on a machine that was not starved. The p99 before the first backup used to be 8 to 11 ms. So this run can't say what a backup adds to it.
- **The fourth backup stored 826 MiB,** though only 5 writes a second were offered after the third began. ([That was not so](patches-in-backups.md).)
- The slowest order of `lost-zone` took 3.0 s, against 1.5 to 1.8.
- In overload, `throughput` answers 30% more, but its median wait is about 200 ms in place of 70.

## Not measured again

[140 groups](many-groups.md#the-day-in-seconds), [plain HTTP](plain-http.md) and [an upgrade under load](checking-upgrades.md#the-run-on-which-the-bridge-was-pinned) have figures of earlier builds only.
