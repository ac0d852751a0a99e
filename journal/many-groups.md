# 140 groups and 300,000 services

**The problem.** No grid of more than 48 groups had run. [Pacing the streams](pacing-streams.md) had mended what was known to grow with the groups, by reading.
`internal/testing/e2e/large` now takes a grid of any size through an operator's day. All figures are of single runs unless more are given, and most are from 141 replicas on **three cores**.

## What grew

| found | mended by | alone |
|---|---|---|
| The registry encoded each row once for each group. Its leader then decoded them all again, on the lane that sends heartbeats, to look for a move's steps | encoding a row once, and looking only at a message's first tag | those were 57% of the registry's CPU in a deploy. With the watchdog's change, 300,000 services took 111 and 141 s, where 190,000 had taken about 200 s |
| A leader polled and probed every late peer at every tick. When all are late, that keeps them late | eight peers a tick, in turn; pings before a freeze at the same rate | not enough by itself: see below |
| `top --by bytes` fetched every service's load, as the console does every 1.5 s | groups rank by any measure but refusals | 1.12 s, then 0.16 |
| An idle replica kept the heap that its last load had needed | giving it back after some minutes | 122 to 132 MiB, then 76 to 78, with the table and no service of its own |
| Each gateway's lease makes an entry in the registry every 2 s, and any entry set the watchdog to 200 wake-ups a second | only an entry with input does | the registry's idle leader: 14.1 to 9.0 ms of CPU a second |
| The watchdog had its own timer beside the replica's tick | timing the tick instead | an idle follower: 8.1, 6.6, 6.4 ms a second, then 6.1, 6.2, 5.6 |

A deploy now costs the registry some 20 to 40 µs for a service, and **every replica about 4 µs**, mostly in waits for its two hash tables. On one machine that is multiplied by the replicas.

## An order of 5,000 moves

In the simulation, where CPU is free, 140 groups of 7 ended them in 0.64 s, with 1.2 million frames. On three cores they did not end in minutes.

The first guess was the shared disk, which was indeed full of flushes; but it was the same in memory. The second was the polls between groups. The cause was the registry: it is one process among 141, and so had 2% of a core,
while every leader with a move pings it 13 times a second, and polls it 20 times more once it is late. Its control lane was 25 s behind. Given priority, it ended the order within 15 s.

So a replica now [drops a probe or an empty poll](../internal/replica/nudges.go) while the same node's last one still waits. With that alone, and no priority, the order ended in 90 s, with 15 moves aborted because their source could not reach the registry; a second run took 51 s, with 2.
Having senders back off was weighed, and not built: a late peer's old answers keep coming, so it can't be told from a quick one, and a cut link would heal later.

On 32 cores and one disk, before that change, 140 groups of 3 had not ended the order when a time limit came, about a minute after it. The host was denying that machine a fifth of its CPU time.

## The day, in seconds

Each column has 300,000 services. The first and the last had their disks in memory. Calls are 5,000, each to another service.

| | 140 groups of 1, on 3 cores | 140 of 3, on 32 | 16 of 3, on 4 |
|---|---|---|---|
| start; deploy | 5.8; 103 | 21; 90 | 1.6; 22 |
| `status`; `top`; metrics | 0.16; 0.17; 0.15 | 0.34; 0.17; 0.22 | 0.06; 0.06; 0.00 |
| `rebalance` | 0.63, and 0.90 and 0.99 in earlier runs | 0.80 | 0.31 |
| 5,000 moves | 51 | not ended | 3.4 |
| add a group, and move a service to it | 4.8 | | 2.2 |
| restart the gateway, or a group, and make the calls | 6.9; 6.5, where the calls alone take 5.1 | | 0.73; 1.85 |
| lose the registry's leader, and pin a service | 1.9, with its restart | | 0.17 |

## What an idle replica still costs

About 6 ms of CPU a second, so six cores for 980, and one flush a second. Half of the CPU is the kernel's and Go's schedulers: 20 ticks and 10 heartbeats a second each wake several threads, with cold caches. Nothing in the profile stands out.

| not built | would gain | against it |
|---|---|---|
| one processor while idle | 30% (7.7 to 5.4 ms with `GOMAXPROCS=1`) | the first calls of a surge would wait for the change |
| half as many ticks while idle | a quarter, by counting events | timers all over the replica count on the next tick |
| no heartbeats while idle | nearly all | an idle group would not notice a lost leader until a call waits for it |
| fewer probes of the disks | the flushes | a hung disk would no longer show [in an idle group](hung-disks.md) |

Each second a replica also passes over its own services three times: 0.25 µs for each, which is 20 ms at 75,000 in one group.

## Rehearsing the full grid

A smaller copy of `full-grid`, with its 4 GB service, was played on hosts with disks of 8 GiB. The fullest had 4.9 GiB.

- **Loading failed,** at its first refusal for overload. It now tries again, and so does reading back.
- **One lost host ended a play,** so no real power cut could be measured. So did a control that failed, and it took the run's report with it, as in [the last run at that size](earlier-full-grid.md).
  Going on to the control without the host was tried: a new group isn't founded without all of its replicas.
- The leaders first connected when the traffic began, which had spoiled two runs there. Now they do beforehand.
- The report would have had some 70 MB, by extrapolation, nearly all of it indents.

Then all 354 hosts were played on one machine of 32 cores, with little state and 30,000 calls/s. No promise was broken. The machine was saturated, so the waits say nothing.

## The soak

Three groups of 3 ran for an hour on one core, with caches of 2 MiB and 1 MiB, checkpoints at 1 MiB, 300 calls/s and a swap every 4 s. Its disks were in memory. All 1,798 moves were done, and every answer was right. A replica's open files went up and down between 42 and 73, so [that leak](cache-without-garbage.md#open-files) is gone.
Goroutines, mappings and the disk were level too. Its memory rose from 43 MiB to 67: that is the timeline, which is allocated as it fills, up to 21 MiB, and Go's room for as much garbage.
