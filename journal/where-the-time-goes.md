# Where the main job's time goes, at full size

## The questions

The [full grid](the-full-grid.md) has not run since moves got their budget, and followers their catch-up by a delta. One machine of 32 cores carries a seventh of its calls, and has no packets and one disk for all.

1. In the order of `workloads/full-grid.toml`, when does each phase end, what do the machines do meanwhile, and why are the last ones last? That says what to speed up next.
2. When 18 groups and the registry lose three replicas during that order, and get them back, are the waits still 30 s? Only the whole grid has ever shown those.

Both need 343 machines of 2 cores, 8 of 8 for generators, and 10 of 4 for gateways.

## The order, at b4b881b5

One run, cut to 80 s, with the order at 20 s and no control. The round trip was 2 ms, and five groups were under the profiler. Every answer was right. `meridian bench phases` gave the tables from the report.

The machines were virtual, and unequal: their hosts denied the median one 0.15 of its 2 cores, and a tenth of them over 0.79. Their network is a tunnel that runs on those same cores.
One of the eight generators was starved and fell 13 s behind, so **this run has no figure for the stall.** The waits below are by another generator, whose share of the calls was an eighth.

| | took | the limit | how that is counted |
|---|---|---|---|
| 499 moves, with 1.2 GiB | 68 s; all but one in 41 s | 0.9 s | The hot group gives away 415 MiB, seven times over. TLS and the socket cost 1 s of CPU for each GiB, and its six followers have 0.55 idle cores each. |
| the move of 3.7 GiB | 101 s | 7.4 s | Each receiver spends 1.4 s on each GiB for TLS, the socket and the write, and has 0.7 idle cores. |
| a call before the order: the typical one; the slowest 1% | 125 ms; 358 ms, in the second run | 15 ms | A call between groups, with its client's call, is three commits of 3 ms and three round trips. |
| a call during the order's first 20 s | 190 ms; 0.3 to 2.2 s, by the second | the same | |

The limits use the costs that were measured on one machine, so they leave out the tunnel.

| s after the order | half of the groups | 90% | the last | half of the moves | 90% |
|---|---|---|---|---|---|
| their moves have left the queue | 19.8 | 22.7 | 22.7 | 0.7 | 14.0 |
| are copied | 29.4 | 37.4 | 98.2 | 6.4 | 23.6 |
| are committed | 29.6 | 39.0 | 98.3 | 6.7 | 23.7 |
| have ended | 29.8 | 40.8 | 100.6 | 7.2 | 24.3 |

So the long tail is 60 s. These are the machines' means before the order, and from then until 90% of the groups had finished:

| cores, of 2 | computing | in the kernel: sending, writing | denied | idle | time with a wait for the disk | sent; written, MiB/s |
|---|---|---|---|---|---|---|
| leaders | 0.61 → 0.65 | 0.52 → 0.53 | 0.22 → 0.21 | 0.65 → 0.62 | 4 → 4% | 21 → 19; 15 → 15 |
| followers | 0.59 → 0.60 | 0.45 → 0.48 | 0.31 → 0.29 | 0.65 → 0.63 | 6 → 6% | 5 → 6; 16 → 16 |
| the hot group's followers | 0.83 → 0.82 | 0.46 → 0.55 | 0.15 → 0.12 | 0.55 → 0.51 | 5 → 4% | 8 → 14; 35 → 34 |
| the followers that take the 3.7 GiB | 0.61 → 0.61 | 0.51 → 0.58 | 0.17 → 0.30 | 0.70 → 0.51 | 5 → 5% | 8 → 8; 16 → 31 |

**The moves mostly waited, and for their own budget.** They used a twentieth of the idle time. In the order's first 8 s the hot group's followers spent 0.02 cores on serving copies.

| the last ones | why |
|---|---|
| 3.7 GiB, 101 s | It went at 20 to 25 MiB/s, and at 117 once the traffic had stopped. Its receivers' share was 6 to 33%, and its senders made them rest after most pages. Of a receiver's CPU time for it, nine tenths were the kernel's, in writing to the page cache. |
| the hottest service, 265 MiB, 68 s | It waited in the queue for 23 s, behind 150 smaller moves of its group. Then its destination held the share at 5 to 12%, which gave 5 to 10 MiB/s. Four of those seven machines were denied 0.6 to 1.1 cores, so entries were slow whatever the copy did. |
| 300 services of up to 4 MiB, 30 to 41 s | Group 0 let them start slowly: half after 11.5 s. Group 1 let all start at once, and the median copy then took 12 s. |

A usual follower's 0.70 cores went into applying entries (54%), compactions (9%) and reading from its peers (7%). Guest code was 14%, and system calls 14%.
A usual call spent 46 ms in applying and verifying entries, 38 ms with its threads waiting for a CPU, 23 ms on streams and 19 ms in commits. 60 ms were not explained.

## With faults

The same run, on the same machines, with another generator in place of the starved one. 4 s after the order, three replicas each of 18 groups and the registry were killed, for 25 s. Every answer was right.

| | 2e4c6c6a, on other machines | b4b881b5 |
|---|---|---|
| refused | 8.9% | 11.6% |
| p99; longest wait | 10.9 s; 30.0 s | 21.4 s; 37.0 s |
| moves | all 500 done | 498 done, 2 aborted |

The replicas' return, which had cost 30 s before, now cost nothing that showed. But their absence did. **With three away a group needs its slowest machine,** and group 13 had one that was denied half of its time, and had been catching up by deltas before any fault.
That group's other three replicas then used 0.16 to 0.29 cores, where they had used 0.5 to 0.9. It caused 227 of the 313 stalls that were measured. Each client's call leads to 16 others, so a quarter of all of them waited for that one group.
The gateways refused about a quarter of the calls, and yet had let in a backlog that took 37 s. Also, in the second of the kills the whole grid answered a ninth of its usual calls, which was not traced.

A catch-up by a delta took 5.3 s at the median and 11.6 s at the ninth decile, for tens of MiB. In the first run, with no fault, the starved followers of 11 groups began 28 of them.

## What to speed up

1. The budget must use time that is idle, and must not give way where that helps nobody.
2. The hottest service must not wait behind smaller ones, and a hot source should send each byte once.
3. A group that has lost most of its capacity must have its calls refused before they pile up for half a minute.
4. Applying a call is over half of a replica's time, and decides whether a weak machine keeps up.

The cluster was held for 18 minutes, which is 241 core-hours.

## The question after those changes

Since then copies give way only to a full disk or link, moves go in waves, an urgent large copy starts at once, and our own compiler has taken a fifth off a call. None of that was tried with two cores, packets or denied time.
Do the moves now use the idle time, and what is their stall above a control's? The same grid answers that, with 12 generators so that a starved one has less to do.

## The order, at aff6f49d

One run, as above, on other machines that were denied about as much. The generators were late by 10 ms at p99. Every answer was right. 0.6% of the calls were refused, all in the traffic's first 4 s, and none during the order.

| | b4b881b5 | aff6f49d | the limit |
|---|---|---|---|
| 499 moves; all but the hottest service | 68 s; 41 s | 46 s; 36 s | 0.9 s |
| the move of 3.7 GiB | 101 s | **124 s** | 7.4 s |
| a call before the order: the typical one; the slowest 1% | 125; 358 ms | 106; 220 ms | 15 ms |
| a call in the order's first 20 s | 190 ms; 0.3 to 2.2 s | 120 ms; 0.2 to 1.5 s | 15 ms |
| the stall: the median move's; the longest | not measured | 0.85 s; 2.0 s | |
| the longest freeze | 1.1 s | 0.2 s | |
| CPU for a call, over all nodes | 197 µs | 167 µs | |

**The stall above the control's is not known.** The control ran, but I gave the machines back half a minute before its report was written. One generator's log of it is left. In the order's 20 s the median second's p99 was 524 ms, against 451 in the control, and
the worst second's 1.5 s against 1.4. The control also refused calls then. So on these machines the stalls are mostly not the moves' doing: the commonest cause that was found was one group's threads waiting for a CPU.

| s after the order | half of the groups | 90% | the last | half of the moves | 90% |
|---|---|---|---|---|---|
| their moves have left the queue | 1.4 | 1.6 | 1.6 | 0.7 | 1.3 |
| are copied | 20.3 | 35.2 | 120.1 | 3.0 | 16.8 |
| are committed | 20.4 | 35.4 | 120.1 | 3.2 | 16.9 |
| have ended | 20.9 | 36.0 | 123.6 | 3.3 | 17.4 |

So the long tail is 88 s. These are the means before the order, and until 90% of the groups had finished:

| cores, of 2 | computing | in the kernel: sending, writing | denied | idle | time with a wait for the disk | sent; written, MiB/s |
|---|---|---|---|---|---|---|
| leaders | 0.62 → 0.65 | 0.60 → 0.59 | 0.15 → 0.12 | 0.64 → 0.64 | 4 → 3% | 21 → 22; 17 → 16 |
| followers | 0.53 → 0.55 | 0.47 → 0.48 | 0.26 → 0.24 | 0.74 → 0.73 | 6 → 5% | 5 → 6; 16 → 16 |
| the hot group's followers | 0.73 → 0.77 | 0.49 → 0.58 | 0.22 → 0.20 | 0.56 → 0.45 | 7 → 4% | 9 → 21; 34 → 22 |
| the followers that send the 3.7 GiB | 0.59 → 0.59 | 0.53 → 0.56 | 0.35 → 0.37 | 0.53 → 0.48 | 9 → 9% | 7 → 19; 25 → 22 |
| those that take it | 0.49 → 0.53 | 0.47 → 0.57 | 0.52 → 0.46 | 0.53 → 0.44 | 7 → 6% | 4 → 5; 11 → 21 |

The queue is gone: every move had begun after 1.6 s. **But the copies still wait, and now mostly for their senders.** Where they had most to do, they took a tenth to a fifth of the idle time.

| the last ones | why |
|---|---|
| 3.7 GiB, 124 s | It went at about 16 MiB/s under the traffic. Its receivers' share was about a quarter, and its senders made them rest after nearly every page. With no traffic it reached 100 MiB/s, and writing then took three quarters of a receiver's time. |
| the hottest service, 46 s | It began at once, and shared its source's six senders with 154 other moves. Those sent 12 MiB/s more each, and the group had 2.9 GiB to send. |
| services of up to 12 MiB between the two hot groups, 33 to 36 s | They had the same senders, and little load, so they came last. |

## What stands in the way

- **A replica's budget is the time in which it applies no entry.** That left a share of about a quarter, while a quarter to a third of both cores was idle. By the code, a lane is also charged while it waits for a CPU. The next thing to try is to count idle cores, and to charge CPU time.
- **A hot source sends each byte seven times.** At the rate that it reached, 2.9 GiB take 40 s, and 415 MiB would take 6. The destination's replicas should pass pages on.
- **A receiver writes through the page cache,** which holds a lone copy to about 100 MiB/s on these machines.
- **Half of a machine's used time is the kernel's,** before any move. That includes the tunnel, so a real network would show less.

The cluster was held for 17 minutes, which is 230 core-hours.
