# The main job's targets

A hot group should cool in two seconds, however large its services, and nobody should notice the moves. This page has each target, its latest figure, and where the time of each miss goes.

Unless a row says otherwise, the grid ran on a virtual machine of 32 cores that ran nothing else. Every run passed, and finished all its moves. **Most figures are of single runs, and no older build ran beside them.**
The builds 4b93155b, 1d8b551f and 61b731e6 also logged their leaders' waits. The workloads were shortened: `hot-group` to 16 s, with its surge at 3 and its order at 8, and `storm` to 25 or 20 s, without the faults that follow its order.

## On one machine

| | target | latest | build | |
|---|---|---|---|---|
| `hot-group`: cooled | 2 s | 1, 1, 1 s | 1d8b551f | met |
| its stall | 500 ms | 356, 442, 335 ms | | met, since [its entries are short again](entry-budget.md#later-long-entries-in-a-backlog-of-long-calls) |
| `surge --autopilot`: cooled; the longest wait | 3 s; 1 s | 3 s; 426 ms | 575bd942 | met |
| the same with groups of one, on 5 cores of a busy machine | | 1 s; 238 ms | 5f4ca485 | |
| `storm`: 500 moves | 5 s | 9.7, 6.9, 7.0 s | 4b93155b | **missed** |
| | | 9.4, 7.8 s | 61b731e6 | |
| its longest stall | 1 s | 2.6, 1.6, 1.7 s; and 2.0, 1.9 s | the same two | **missed** |
| `drain` of 10,000 | 20 s | 23.9 s; 23.5 s | 1d8b551f; 61b731e6 | **missed** |
| 4 GB under writes, staged | 1 s | committed after 0.73 s, and done after 1.3 | 61b731e6 | **missed** |
| the same, unstaged | 30 s | 24.7 s | 61b731e6 | met |
| `draw squeeze 99451`, at 1.2 times its rates | it cools | after 5 s, with a stall of 362 ms | 61b731e6 | met |
| 99451 and 99452 at 1.3 times, with groups of one, on 5 cores | | after 4 and 5 s | ec6f465d | |
| `demo` on 2 cores of a busy machine | shows the relief | cooled after 1 s; the p99 fell from 395 ms to 45 | 5f4ca485 | met |

The first run of `storm` refused 26,468 calls, and the others none. The host denied those five runs 18, 10, 3, 39 and 26 s of CPU time.

### `storm`

**The moves are slowed on purpose.** The faults delay the callers of their groups, so each of the two sources of 150 ends 20 to 35 moves a second, though a mirror toward groups 4 to 7 lasts at most 0.3 to 1.3 s.
Nine tenths were done after 8.3, 4.9, 5.2, 5.9 and 5.6 s. The longest mirrors, of up to 4.8 s, were nearly all toward the two groups whose leaders are paused and cut off.
[A higher least pace](delays-that-copies-do-not-cause.md) came between the two builds, and **showed no gain here**, on a host that was more starved.

**The stall is several elections in a row.** The leaders of groups 2, 3 and 6 fail 0.5 and 1 s apart, and one chain of calls passes them all. A silent leader costs 300 to 450 ms. The largest shares of each run's worst wait, in ms:

| wait | a leader that was paused, or an election | behind the backlog that those left | held at the gateway, or sent again | a freeze, in one of those groups |
|---|---|---|---|---|
| 2,570 | 280 | 1,227 | | 294 |
| 1,646 | 582 | 154 | | 198 |
| 1,705 | | 265 | 764 | 273 |
| 1,968 | 788 | 185 | | |
| 1,884 | | 213 | 329 | 419, itself an election |

Why gateways held calls for that long was not traced. `storm` has not been run with its faults alone, which would show how much of this the moves add.

### `drain`

It went at a steady 400 moves a second, with a p99 of 15 to 22 ms, against 4 before the order, and a stall of 53 ms. [An earlier build](short-mirrors.md) took 11 s, before an order's messages counted toward its slowdown.
This is what that speed costs callers, with groups of 3 on 5 cores of a busy machine, and traffic for the first 15 s of the order:

| build | the order, s | p99, ms | stall, ms |
|---|---|---|---|
| 610bd599 | 22.8 | 217 | 468 |
| a6524238 | 53.5 | 41 | 86 |
| 08ff911f | 32.3 | 33 | 79 |

In the last, the source was at or near its slowest pace while there were calls: its entries took about 5 ms in place of 0.3. Starting mirrors was a third of its time in entries. Half of the registry's CPU time went to scheduling the queue anew in each entry.

### 4 GB

**Staged,** the service runs at its destination within the second. The other 0.6 s are [the last reading of its copy](verify-first.md#the-reading-after-the-takeover), which now takes four cores where there are many. It took 1 s on two.
The 0.73 s before the commit were not divided; earlier builds took 0.3 to 0.4.

**Unstaged,** the p99 of other services' calls rose from 7 ms to 14, or 2.2 times. It was 5.7 times at 575bd942, and 1.5 on [a build that took 35 s](one-rate.md#results). A copy may add 2 ms to an entry, and a call takes three.
The stall was 111 ms, of which 105 were one wait for the source's followers to apply an entry, half a second before the commit. What they were doing is not known.

### `draw squeeze`

The small services had left after 0.8 s. The group went on refusing calls until its service of 352 MiB was committed, after 4.8 s: an operator's order finds nothing staged, and replicas with one core copy about 75 MiB/s.
So **two seconds at any size holds only for a staged service.**

## On separate machines

| | target | latest | build | |
|---|---|---|---|---|
| `four-groups`: refusals | none | none | 474f16e9 | met |
| all its moves | 10 s | 15.6 s, and 483 in 10 s | | **missed** |
| its stall, above the control's | 25 ms | 74 ms | | **missed** |
| `draw crowd`, six seeds: the median stall above the control's; bystanders | 15 ms; 1.5× | 26 ms; 1.15 to 1.66× | 474f16e9 | **missed** |
| `draw haul` | the same | 113 ms; 0.67 to 1.54× | 474f16e9 | **missed** |

[Those runs](where-time-goes-on-separate-machines.md#the-fourth-question) had machines of 4 cores. On machines of 2, [`eight-groups`](delays-that-copies-do-not-cause.md#results) took 13 s for its small moves, 16 s for the busy 256 MiB, and about 76 s for 4 GB.
The small moves raised their groups' entries from 5 to 8 ms to between 15 and 170, so they went at their slowest pace, and held the large copies at their least rate meanwhile. **On such machines callers do notice an order of 500.**

## The six parts

| | its design | under faults |
|---|---|---|
| small moves share their work | Waves were built, and then replaced by [copies that need no checkpoint](short-mirrors.md). They share flushes, but each has its own fetch. | seeds, and the [check from outside](runs-of-the-outside-check.md) |
| no move waits for its slowest replica | [leaving-replicas-behind](leaving-replicas-behind.md). It does wait for [a straggler](bugs/S531-a-replica-left-behind-lost-ground.md), and in a group of three. | `sim/copy_grace_test.go`, `sim/straggler_test.go`; see [S641](bugs/S641-moves-outpace-a-slow-follower.md) |
| verify first, mirror last | [verify-first](verify-first.md). On the full grid the mirror of 4 GB lasted 222 ms, but that of the service with 20,000 calls/s **2.3 s**, against a target of 1. | `TestRoundsAndStagingGiveAnExactCopy`, in the model |
| staged moves | [staged-moves](staged-moves.md) | the same; five scenarios of the simulation; `staged`, from outside |
| the autopilot | [an-autopilot-that-is-ready](an-autopilot-that-is-ready.md) | `autopilot-stages`, from outside. It doesn't run in the simulation |
| one scheduler and one rate | [admitting-moves](admitting-moves.md), [one-rate](one-rate.md) | seeds |

**Staging costs a group that never gets hot** about 0.04 of a core on each replica of the source, and 0.14 on each of the destination, for 512 MiB that are rewritten at 6 MiB/s.
[That was measured](staged-moves.md#what-it-costs-a-group-that-never-gets-hot) at 3a8465e6, and not since. What it adds to waits is not known. The staged run above had a p99 of 61 ms before its order, against 7 unstaged, but its traffic began as soon as the 4 GB had been copied.
