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

## The question at the end

Since then copies use idle cores and are passed on, a group spares a follower that it needs, and a catch-up keeps its cache. [Eight groups](eight-groups.md) have not met the targets, and can't show what 47 peers, or 18 weakened groups at once, do to a call that fans out.
What are the whole grid's waits, its order's times, its stall above a control's, and its waits and refusals with faults? Two runs and one control answer that. A few spare machines let the generators and gateways have those that are denied least.

## The order, at c1a273ac

One run of 120 s with the order at 20 s, and then its control, on 343 machines of 2 cores, 12 of 8 for generators and 10 of 4 for gateways. The round trip was 3 ms. Every answer was right.
Five more machines were borrowed, and all spun for 24 s. Only two of the 27 larger ones were denied any time then, and both were left out. The generators were late by 0.7 ms at p99, and 16 ms at most. The report has no such figure for the control.

| cores denied: mean; ninth decile; worst | with the order | the control | with faults |
|---|---|---|---|
| replicas, of 2 | 0.06; 0.12; 0.92 | 0.07; 0.17; 0.95 | 0.07; 0.14; 1.02 |
| gateways, of 4: mean; worst | 0.14; 0.41 | 0.27; 0.97 | 0.19; 0.43 |
| generators, of 8: mean; worst | 0.13; 0.56 | 0.69; 2.4 | 0.44; 1.4 |

| | aff6f49d, on other machines | c1a273ac | its control | the target |
|---|---|---|---|---|
| p50; p99 of the whole run | | 106 ms; **2.2 s** | 124 ms; 11.7 s | a p99 of 100 ms |
| those of the median second: from 5 to 20 s | 106; 220 ms | 96; 954 ms | 121; 557 ms | |
| from 20 to 40 s | 120; 524 ms | 119 ms; 1.4 s | 124; 842 ms | |
| from 60 to 120 s | | 101; 184 ms | 124 ms; 1.3 s | |
| refused | 0.6% | **1.7%** | 6.6% | none |
| 498 moves; the hottest service | 36 s; 46 s | 13 s; 40 s | | 10 s |
| the move of 3.7 GiB | 124 s | **145 s** | | 40 s |
| the stalls: median; p99 | 0.85 s; 2.0 s at most | **3.0 s; 3.8 s** | 1.4 s; 4.2 s | 50 ms above the control's |
| the longest freeze | 0.2 s | 1.2 s | | |
| CPU for a call, over all nodes | 167 µs | 191 µs | 203 µs | |

**Every target is missed, or not shown.** The stalls' p99 is 398 ms below the control's, but that says nothing about 50 ms. The hot group was at its limit on these machines, in both runs, and the median stall was twice the control's.
The small moves are much quicker than before. The waits, the refusals and the large move are worse. Whether that is the build or the machines is not known, since no older build ran on these. They were denied less time, and yet a call took more of it.

| s after the order | half of the groups | 90% | the last | half of the moves | 90% |
|---|---|---|---|---|---|
| their moves have left the queue | 2.8 | 3.8 | 3.8 | 1.5 | 2.7 |
| are copied | 7.7 | 12.6 | 138.0 | 3.7 | 7.4 |
| have ended | 7.9 | 13.2 | 144.9 | 4.0 | 7.5 |

| cores, of 2: before the order → until 90% of the groups had finished | the replica | its machine's kernel | denied | idle | sent; written, MiB/s |
|---|---|---|---|---|---|
| leaders | 0.84 → 0.85 | 0.73 → 0.73 | 0.05 → 0.07 | 0.54 → 0.50 | 20 → 22; 17 → 17 |
| followers | 0.81 → 0.81 | 0.60 → 0.61 | 0.07 → 0.07 | 0.69 → 0.67 | 5 → 7; 17 → 16 |
| the hot group's followers | 1.12 → 1.14 | 0.61 → 0.72 | 0.10 → 0.13 | 0.31 → 0.22 | 8 → 12; 32 → 27 |
| those that take the 3.7 GiB | 0.74 → 0.83 | 0.54 → 0.72 | 0.09 → 0.12 | 0.77 → 0.54 | 4 → 19; 14 → 24 |

| where the time went | |
|---|---|
| the first 15 s: 2.8 of the 3.1 million refusals, and the longest wait, 10.5 s | The whole load began at once, 4 s after the loading. There were 11 hand-overs and 5 elections, and six replicas rolled back: see [the trace](#the-start-traced). The control's start and the next run's cost 1.4 and 0.7 million refusals, and were over in 4 s. |
| the order's first 10 s: 0.3 million refusals, and waits of 4.5 s | The hot group's machines had 0.2 to 0.4 idle cores, and the longest wait was in its mailboxes. Of the 313 stalls that were measured, 212 could not be explained from the nodes' records. |
| the hottest service, 40 s | It began after 1.6 s, and its copy took 36 s. It was not traced further. |
| 3.7 GiB, 145 s | Its receivers wrote 10 to 25 MiB/s under the traffic, at a share of 24 to 52%, and 65 to 80 afterwards. See [what their writes cost](eight-groups.md#the-same-victims). |
| a usual call at the end, 99 ms | 25 ms on streams, 13 in applying entries, 9 waiting for a CPU, 9 for the next entry, 7 for acknowledgements and 5 for flushes. |

**The order does its job.** Without it the hot group had calls refused in most seconds, and at 101 s its leader was swamped, so that calls waited for 29 s. With it no call was refused from 9 s after the order on.

## The start, traced

This is from the nodes' logs and the run's report. Times are seconds after the load began, to within about 0.3. Of the 14 leaders that logged giving way, two did so before the load, and one had already been deposed.

| group | its changes of leader, with the leader's delay and the follower's, in ms |
|---|---|
| 36 | 0.4: applying, 81 and 7. 2.9: CPU time, 953 and 31 |
| 23; 15 | 0.4: applying, 74 and 3; 0.5: applying, 103 and 19 |
| 45 | 1.2: network, 28 and 2 |
| 19 | 2.2: **stolen time,** 36 and 0. 3.4 and 4.4: elections. 13.0: **stolen time,** 58 and 2 |
| 30 | 4.3: it could not reach group 19. 5.5: network, 76 and 2. 6.2: an election |
| 3 | 5.1: network, 29 and 2. 6.2: an election. 6.6: CPU time, 48 and 2. 7.5: an election |

**What the records show.**

- Each election deposed a leader that had been in office for 0.5 to 1.2 s, and that learnt of it 0.24 to 0.41 s late. Those five rolled back, and so did one follower.
- In all three groups the elections ended when the replica that had led at the start was elected again.
- The wait of 10.5 s began just after group 19's first hand-over. Of it, 4.7 s were on the way from the new leader to another group, 3.8 in group 19's leaders not running, and only 0.6 in elections.
- The refusals that name a group at the start name 36, 15, 23 and 45, the first four to hand over: 0.77 million. But a generator keeps only its first 20 reasons, so the run's other 2.3 million have none. Of the start's 2.8 million, 1.85 came after the fifth second.
- A machine that takes the lead is denied more time. At the median of 15 such changes it lost 0.01 cores before, 0.25 in the worse of its first two seconds, and 0.04 after four. The control and the run with faults had 0.22 and 0.26.
  In the load's first second, leaders lost 0.16 cores and followers 0.06, and from its third they lost no more than followers.
- A hand-over is dear without a sudden load too. Long after the order, three groups changed leaders for stolen time, each to save 33 to 42 ms. The grid's longest wait in a second went from 300 to 793 ms, from 247 to 1,815, and from 352 to 522. None of those had a call refused.

| rule | its part |
|---|---|
| the election after 90 ms | None, by the code: a leader has at least 300 ms in its first 8 s, and no older one was deposed. |
| a denial of CPU time | It began nothing. Only leaders that were new gave way for CPU time. |
| applying, the network, another group's silence | They began the trouble in six of the seven groups. All three are in 4810e2f4. |
| stolen time | **It began group 19's,** and so the longest wait. That host was crowded indeed: it lost 0.36 to 0.73 cores in several seconds, some as a follower. The rule also made three of the six hand-overs at the start of the run with faults, and one in hot group 1, 4 s after the order. It is the only cause that aff6f49d lacked. |

**What is inferred.** A replica that has not led under this load is swamped when it first does. These machines delay the first packets to a peer, and charge for fresh memory, but no profile says that either is the cause.
Group 30's trouble came from group 19's, and group 3's may have. The rule for stolen time probably costs more than it gains at this size, though no run was made without it.
Hand-overs may not explain the first million refusals: the control had 1.4 million in 4 s. Its logs were not kept, and its report would miss a change of leader in the first second, but shows none in the next nine.

**A wrong guess** was that a follower seems far quicker at applying while the window of a second is still filling. In the simulation, with entries of 4 to 30 ms and a leader up to 3.5 times as slow, none of 60 sudden starts had a hand-over in its first second.

Nothing was changed, since no other threshold could be measured on the grid: [S3190](bugs/S3190-a-hand-over-costs-more-than-it-saves.md) is open.

## With faults, at c1a273ac

The same machines, for 90 s. 4 s after the order, three replicas each of groups 0 to 17 and of the registry were killed, for 25 s. Those include both hot groups, and both ends of the two large moves. Every answer was right. The generators were late by 1.8 ms at p99.

| | 2e4c6c6a | b4b881b5 | c1a273ac | the target |
|---|---|---|---|---|
| refused | 8.9% | 11.6% | 7.7%, of which 1.3 before the order | none |
| p99; longest wait | 10.9 s; 30.0 s | 21.4 s; 37.0 s | 2.4 s; 12.0 s | 2 s |
| moves | all 500 done | 498 done, 2 aborted | all 500: 466 in 10 s, 498 in 55 s, and the last in 117 s | |
| a delta, at the median | | 5.3 s | 5.0 s, for 70 MiB | |

Each column had other machines and victims. At least three quarters of the refusals were for the hot group, whose hottest service left only after 77 s. While the replicas were away the longest wait was 3.5 s.
The two worst waits, 7.9 and 12 s, came after their return, and were in that group too. Its four survivors were nearly full, and three of them each sent a delta of about 110 MiB, in 11 to 36 s. Its leaders gave way twice meanwhile.

The 54 replicas of groups were level 7 s after their start at the median, and 22 s at the ninth decile. One of the large move's source fetched all 4 GB, and needed 105 s.

## What stands in the way now

1. **The hot group has no slack on two such cores,** so an order or a fault tips it into refusals. Its hottest service is what would relieve it, and leaves last but one.
2. **Hand-overs under a sudden load** cost more than the slow leaders that they replace, at this size: [S3190](bugs/S3190-a-hand-over-costs-more-than-it-saves.md).
3. **A large copy pays for fresh memory** at each receiver.
4. **A usual call takes 100 ms,** so a p99 of 100 ms is out of reach on these machines, whatever the moves do.

**Wrong guesses.** That the spin would find the crowded hosts: generators and gateways that lost nothing in it were later denied up to 2.4 cores. And that quiet hosts would give good waits.

The cluster was held for 19 minutes, which is 267 core-hours.

## The question with many modules

Since then a lone copy comes from all followers and has a thread that writes, arrivals are cached, small moves pause, and modules come in parts. No run of the whole grid has had more than one module, or a compiler on each machine.
With 24 modules on the hot groups, what are the order's times and its stall above a control's? Three groups can't show what 46 destinations that compile at once do to a call that fans out. One run and its control answer that.

## The order, with 41 modules

One run of 110 s at c2262bfc, with the order at 25 s, and then its control. The machines were 343 of 2 cores, 10 of 8 for generators and 10 of 4 for gateways. Each replica compiled for itself. Every answer was right.
The replicas were denied 0.04 cores on average, 0.08 at the ninth decile and 0.76 at worst. The generators were late by 2 ms at p99.
**These machines were quicker than the last ones:** their hot group had 0.5 to 0.7 idle cores, and needed no relief. So the columns say little about the builds.

| | c1a273ac, with one module | c2262bfc | its control | the limit | the target |
|---|---|---|---|---|---|
| p50; p99 of the whole run | 106 ms; 2.2 s | 66; 307 ms | 62; 233 ms | 15 ms | a p99 of 100 ms |
| those of the median second: before the order | 96; 954 ms | 62; 121 ms | | | |
| in its first 18 s | 119 ms; 1.4 s | 88; 165 ms | | | |
| refused | 1.7% | 0.15%, all in the traffic's first 4 s | none | | none |
| 498 moves; the hottest service | 13 s; 40 s | **17.5 s;** 32.5 s | | 0.9 s, and 4 s to compile | 10 s |
| the move of 3.7 GiB | 145 s | 93 s | | 50 s | 40 s |
| the stalls: median; p99 | 3.0 s; 3.8 s | 0.7 s; 1.1 s | p99 516 ms | | 50 ms above the control's |
| CPU for a call, over all nodes | 191 µs | 167 µs | 163 µs | | |

**Every target is still missed.** The faster lone copy [was taken out](a-large-copy-on-small-machines.md#at-full-size-both-were-taken-out) after this run, so the large move now takes longer. A destination takes about seven modules, of 0.55 s each. The large move's limit is now counted [by what a MiB costs here](a-large-copy-on-small-machines.md): its six senders have 0.6 cores each to give, which is 80 MiB/s for each receiver.

| s after the order | half of the groups | 90% | the last | half of the moves | 90% |
|---|---|---|---|---|---|
| their moves have their code, and have left the queue | 12.0 | 16.4 | 17.1 | 6.7 | 12.1 |
| are copied | 12.5 | 17.4 | 91.3 | 7.3 | 12.6 |
| have ended | 12.6 | 17.5 | 93.3 | 7.6 | 12.8 |

So the long tail is 76 s. A small move takes under a second once it has begun, and **nearly all of its time is the wait for its module.**

| cores, of 2: before the order → until 90% of the groups had finished | the replica | its machine, with the compiler | of that, the kernel | denied | idle | sent; written, MiB/s |
|---|---|---|---|---|---|---|
| leaders | 0.76 → 0.77 | 1.29 → 1.50 | 0.63 → 0.66 | 0.02 → 0.06 | 0.69 → 0.44 | 22 → 23; 16 → 18 |
| followers | 0.67 → 0.69 | 1.02 → 1.25 | 0.47 → 0.50 | 0.03 → 0.04 | 0.95 → 0.71 | 5 → 7; 16 → 19 |
| the hot group's followers | 0.96 → 0.97 | 1.31 → 1.37 | 0.45 → 0.51 | 0.03 → 0.04 | 0.67 → 0.59 | 8 → 10; 30 → 28 |
| those that take the 3.7 GiB | 0.62 → 0.70 | 0.95 → 1.35 | 0.44 → 0.60 | 0.03 → 0.07 | 1.01 → 0.58 | 5 → 6; 13 → 32 |

| the last ones | why |
|---|---|
| 3.7 GiB, 93 s | It waited 11 s for its module. Then it went at 40 to 70 MiB/s, with a share of about 40%, and its senders asked for a rest after every page. |
| the hottest service, 32.5 s | It waited 14 s for its module, and its copy took 15 s, at about 25 MiB/s. |
| the stall | Calls met it 1.5 s after the order, in group 25, which held an election. Its new leader's threads then waited for a CPU. Why the old one fell silent was not traced. |

## What stands in the way with many modules

1. **Compiling.** Each of a group's seven machines compiles each new module, and its leader has a third of a core for that. To skip it, one machine would have to run machine code that another has made.
2. **Modules come in the order in which they were asked for,** and not by the relief that their moves bring. That cost the hottest service 14 s.
3. **A MiB costs 8 ms of a machine that has 1 core idle,** and three quarters of that are the kernel's and the host's.
4. **Among 48 groups one always has a bad second.** Seven leaders gave way during the order, five of them for stolen time, and the control's longest wait was 2.2 s.

The cluster was held for about 16 minutes with its start, which took 210 core-hours.
