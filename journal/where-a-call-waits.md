# Where an ordinary call waits

**The problem.** The median call between groups took 9 to 10 ms on one machine, where the target is 6, and 28 on separate machines, where it is 20. Only the worst waits of a run were explained.
`bench` now explains 128 ordinary bursts too (`usual_waits`).

| ms, the mean of a call between groups | `light`, 32 cores | the same, disks in memory | `light`, separate machines | 125,000 calls/s there |
|---|---|---|---|---|
| waiting for three entries | 2.9 | 1.6 | 2.0 | 5.4 |
| flushes | 2.1 | 0.3 | 3.5 | 4.7 |
| appends and acknowledgements | 1.9 | 1.4 | 7.7 | 5.2 |
| applying, and waiting for hashes | 1.0 | 1.0 | 1.0 | 6.3 |
| between the groups | 0.4 | 0.6 | 4.5 | 2.8 |
| generator, client and gateway | 1.1 | 1.2 | 5.2 | 3.9 |
| **all, with smaller shares** | **9.5** | **6.3** | **25.7** | **29.9** |

Each column is one run. The separate machines had 4 cores, and were denied half a core each on average. Their round trip had been 3 ms an hour before.

**On one machine the disk is the limit, and the target is missed.** 28 replicas send it 40,000 requests a second, with 8,000 flushes of its cache. More entries only lengthen its queue. With no disk at all the median is 5.9 ms.
**On separate machines the network is.** Twelve hops are two thirds of a call in `light`, whose medians there were 21.1 ms between groups in one run, and 21.5 over all calls in another.

## Options on one machine

`light`: the median between groups, in ms. One grid ran throughout, and each setting had 2 s in turn (commit 466c09c4, commit ea3485e4). Compare only within a block.

| | | cores in use |
|---|---|---|
| before | 9.2, 9.6 | 11.8 |
| **the flush starts before the entry runs** | 8.9, 8.9 | 12.1 |
| a gap of 0.5 ms; 1 ms; 2 ms | 10.0, 10.4; 8.5, 8.6; 10.0, 9.9 | 17.3; 12.8; 10.3 |
| no spare follower | 9.8, 10.4 | 11.3 |
| a blocking write | 10.6, 10.3 | 14.8 |
| | | |
| before, while the host took CPU time | 10.6, 10.4 | 11.9 |
| flushing through another file, so that the log's inode isn't written | 11.0, 10.2 | 12.2 |
| never flushing the device, which is unsafe | 8.4, 7.3 | 14.6 |
| | | |
| Go's timers, woken by a timerfd | 10.3, 9.3, 9.4 | 11.4 |
| **one goroutine that waits for the timerfd** | 9.2, 9.3, 8.8 | 11.6 |
| that, and a gap of two thirds of a commit; of half | 8.9, 8.5, 8.3; 9.1, 9.0, 8.6 | 12.2; 13.0 |

Both gains that were kept are near the noise. Two thirds of a commit gains half a millisecond for 5% more CPU, and nothing at 150,000 calls/s (17.5, 20.4 and 18.0 ms, against 20.1, 17.8 and 17.0). It was not kept,
because that gap is what protects a crowded machine, and it was not tried on one.

## Options on separate machines

**The question** was whether shorter gaps, or sending every entry to all followers, pay where each replica has its own cores. Six settings took turns, 3 s each (commit e9889614). The figures are medians of single seconds, in ms.

| | 125,000 calls/s | `light` |
|---|---|---|
| as it is | 33, 34, 31, 31 | 21, 17, 23 |
| half the gap | 93, 39, 29, 34 | 41, 21, 19 |
| and a `BusyGap` of 5 ms | 30, 39, 35, 34 | 34, 20, 19 |
| a quarter of the gap, that `BusyGap`, and all followers at once | 29, 35, 34, 32 | 24, 17, 22 |
| all followers at once | 25, 32, 34, 28 | 25, 20, 20 |
| half the gap, and no hedging | 32, 38, 36, 36 | 27, 18, 21 |

None stands out from the machines' own noise. I had expected a shorter gap to gain 3 ms under load.

## Kept by reasoning, and not measured by themselves

- **Entries come no more often than rounds of frames.** With 47 peers a round is about 7 ms from the next. A message waited half a gap for its entry, and then half a pause for its frame, and now waits once. With three peers nothing changes.
- **An entry of 16 KiB or more goes to every follower at once.** Rented machines differ by a factor of two and stall often, and the quickest three of six beat three of four. At 125,000 calls/s on one machine, sending everything to
  all followers cost no CPU (21.7 cores against 21.8).
- **Answers leave before the round of frames,** which takes about a millisecond with 47 peers.

## What an entry costs

In a profile of small groups at a light load, applying had 23% of the nodes' time, our own code on the lanes 17%, sockets and TLS 19%, the log 8%, and Go's scheduler and poller 22%. On the lanes, all allocation was 3% and Raft 2%.
A fifth of all packets were bare acknowledgements. A follower should need two wake-ups for an entry, and takes about four, since Go wakes a spare thread whenever a goroutine becomes ready.
Only running the flush and the entry on the socket's own thread would avoid that, and a slow disk or handler would then stop the heartbeats. It was not built.
