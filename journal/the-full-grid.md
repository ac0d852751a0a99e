# The full grid on machines of two cores

## The first question

[Four groups](where-time-goes-on-separate-machines.md) hold the target load on machines of four cores. The target has 48 groups on machines of two.
One machine of 32 cores can't run a twentieth of that load, and there a packet costs nothing and has no round trip.

Does `full-grid` carry 1.5 million calls a second, and if not, what do its leaders, followers and gateways spend their time on, before and after the order?

It needs 343 machines of 2 cores, and 11 of 8 for generators and gateways. A rehearsal of `eight-groups`, which has the same hot services and order, on 59 machines comes first, since no replica of this design has yet run on a machine of two cores:
if that fails, the large cluster would only say the same at ten times the price. The first large run is cut to 50 s, and has no control.

### The rehearsal

One run at 610bd599, cut to 80 s, with three groups under the profiler. The round trip was 2 ms. All 20 million calls were answered, and every promise held.

| | |
|---|---|
| before the order | p50 47 ms; a second's p99 was 69 to 230 ms |
| a usual leader | 0.63 cores, and its machine 1.22: the tunnel takes as much as the replica |
| a usual follower | 0.49 cores, and its machine 0.64 |
| the stall | 2.0 s, of which 1.3 in a mailbox of the hot group's leader, in the order's first two seconds |
| half; 99%; the last of the moves | 6.7 s; 19.5 s; 110 s for the 4 GB, whose mirror lasted 10.8 s |

So two cores carry the rate, and the order can be worked on at this size. What 47 peers do to a leader still takes the whole grid.

### The first run

At 610bd599, cut to 50 s. Every promise held, but **24% of the calls were refused**, from the first second on, and the p50 was 211 ms.
Every leader's machine was full: 0.72 cores for the replica, 0.75 for its tunnel, and 0.25 denied by its host, which charges it for the virtual network too. Followers' machines used 0.58.
A usual leader sent 425,000 packets with 1.6 GB, and got 489,000. 498 moves were done in 10 s, the hottest service after 32 s, and the 4 GB after 69. The cluster was held for 9 minutes.

## The second question

Does a leader's machine pay for its packets or for its bytes? Fewer packets take longer pauses and fewer bare acknowledgements. Fewer bytes take smaller entries, or followers that pass them on.
Nine machines of two cores can answer that, with a program that only sends, beside one that counts how much of the machine is left.

One run of 2.5 s each. The last column is what a spinning program lost, and its noise is about 0.1.

| connections | message | every | answered | packets/s, both ways | MB/s | cores lost |
|---|---|---|---|---|---|---|
| 48 | 6 KB | 40 ms | yes | 2,400 | 7 | 0.12 |
| 48 | 3 KB | 20 ms | yes | 5,200 | 7 | 0.39 |
| 48 | 3 KB | 20 ms | yes, and `TCP_QUICKACK` off | 4,900 | 7 | 0.38 |
| 48 | 1.5 KB | 10 ms | the same | 10,400 | 8 | 0.46 |
| 6 | 1 KB | 20 ms | the same | 600 | 0.3 | 0.04 |
| 6 | 110 KB | 20 ms | the same | 1,200 | 33 | 0.26 |
| 6 | 220 KB | 20 ms | the same | 2,000 | 67 | 0.50 |
| 6 | 3 KB | 3 ms | no | 3,600 | 6 | 0.59 |

So it is the packets: 45 to 160 µs each, the more the fewer come together. A leader's 30 MB/s cost a fifth of a core. A connection whose ends take turns sends no bare acknowledgements anyway.

## The third question

Which of a leader's packets can go, and what does each cost in waiting? The fewest machines that show it: two groups get their full load on 14 machines, one of them with the hot services.
The other 46 get a machine each for all seven replicas, and only the calls that they exchange with those two. With six gateways that is 138 cores, not 762.

One run of 25 s each, under the profiler. The cores are those of the hot leader's machine. The two later runs were on other machines than the first.

| build | refused | p50; p99, ms | its cores | its packets/s | its MB/s |
|---|---|---|---|---|---|
| longer rounds, one packet from a follower for an entry, gateways in rounds | 1.2% | 65; 245 | 1.53 | 13,800 | 63 |
| and gateways clocked by answers, a larger budget, and followers that carry the frames | none | 57; 204 | 1.44 | 7,400 | 63 |
| and followers that pass entries on | none | 56; 206 | 1.32 | 6,500 | 37 |

A control with the second row's other changes and no carriers failed to build, so what the carriers gain by themselves was not measured. That cluster then stood idle for half an hour, which wasted 71 core-hours.

## The fourth question

Does the whole grid now carry its load? And carriers act only with many peers on separate machines, so only there can a real fault hit them: do the promises hold through power cuts, partitions and destroyed minorities during the order?
Two runs of 90 s answer both, while there is still time to mend what they find.

One run of each, at 575bd942. No answer was wrong in either.

| | no fault | with faults |
|---|---|---|
| refused | 0.02% | 14% |
| p50; p99 | 105 ms; 2.9 s | 315 ms; 135 s |
| the stall | 10.1 s | 176 s |
| moves | nine tenths in 9.3 s, and the 4 GB in 84 s | 372 done, 128 aborted |

So the rate is carried: leaders' machines used about 1.15 cores. The worst waits of both runs began when the hot group's leader gave way, which led to [S630](bugs/S630-a-hand-over-swamped-its-leader.md).

A try to show that on the two loaded groups failed. It had four of the hot group's seven away for 8 s. With the fix and without, some calls were still waiting 54 s after the outage (1,159 and 448 of 7.3 million), their number falling slowly,
when my time limit ended both runs with no verdict. That tail is not traced. Explaining the moves' longest waits took 22% of the gateways' CPU there.

## The fifth question

Does the fix of S630 end that collapse, which only the whole grid has shown? The same cluster gives the control, and the highest rate.

One run of each, at 7e114c03, built with the profile. The round trip was 2 ms. 43 hosts were denied over 0.4 cores on average, and the generators were late by 279 ms at p99, which counts in the waits.
[performance.md](../docs/performance.md#on-separate-machines) has the figures.

- **With its order,** cut to 110 s: no call was refused, and the stall fell from 10.1 s to 1.9 s. The machines were others, so not all of that is the fix's. The 4 GB move took 142 s, against 84 before; that is not traced.
- **The control** did worse than the run. From its 55th second its hot group, which no move had relieved, was overloaded for 17 s.
- **At twice the rate,** for 20 s, without the order and the 4 GB service: 2.4 million calls a second were answered. Three quarters of the refusals were for the hot group. No rate between the two was tried.
- **With faults, it still collapses.** My wait for the traffic ran out, so the faults came about 5 s before the order, not during it. The hot group lost its leader and two followers.
  It then kept one leader for 82 s, and the grid had under a third of the hand-overs in the logs that were fetched (of 286 machines). Yet each generator came to have 2.7 million calls waiting, which ended at about 25,000 a second.
  I ended the run at second 171, with waits of 152 s, so **it has no verdict.**

So S630 was not the whole cause. A guess: a drive call waits for sixteen callees, so one group's backlog holds a large share of all calls; that backlog lies in the other groups' streams, where admission sees too little of it; and the
gateways then resend what they hold. [P642](bugs/P642-sessions-crawl-after-an-outage.md) may be part of it. The two loaded groups with an outage show a slow tail for a tenth of the cost, and are the place to start.

The clusters up to here took 724 core-hours.

## The sixth question

The logs of those runs led to [S740](bugs/S740-held-slices-were-sent-over-and-over.md) and [S741](bugs/S741-a-backlog-in-streams-was-not-seen.md), which the simulation shows. On one machine bytes cost too little for either to matter.
Do their fixes shorten the recovery of a hot group on 2-core machines? The two loaded groups answer that, with the old build beside the new. The same machines can run `eight-groups`, to show what the slowest moves wait for.

The first cluster gave one run, with no verdict: my time limit killed it, and its disks were left behind and made the other three fail. The second gave one run of each build.
Three of the hot group's seven were killed for 25 s, a fourth was paused for 3 s, and the order came as that pause ended.

| | a6524238 | 164fbd26 |
|---|---|---|
| longest wait; stall | 18.7 s; 16.9 s | 8.3 s; 5.4 s |
| refused, of 7.3 million | 1,406,573 | 484,241 |
| longest wait when the three came back | 10.0 s | 4.0 s |

The later build also has S680, a bound on explaining, and changes to the copies' pace, so what each fix gains by itself is not known. The last row led to [S742](bugs/S742-returning-followers-took-their-leaders-machine.md).
The old build did not collapse here, so this doesn't show that the collapse is gone.

## The seventh question

Is it gone? Only the whole grid has ever shown it. One run with the same kinds of fault, during the order, answers that.

One run at 2e4c6c6a, cut to 90 s. In the 15 s after the order, 27 machines lost power, 24 were cut off, and 6 were destroyed: three replicas each of 18 groups and the registry. The first two kinds came back about 30 s later.
The hosts were quieter than before: 6 of 321 were denied over 0.4 cores.

| | 575bd942 | 2e4c6c6a |
|---|---|---|
| answers | all right | all right |
| refused | 14% | 8.9% |
| p50; p99; longest | 315 ms; 135 s; 176 s | 196 ms; 10.9 s; 30.0 s |
| the stall | 176 s | 24.7 s |
| moves | 372 done, 128 aborted | all 500 done: 498 in 22 s, and the 4 GB in 123 s |
| the last call, after the traffic had ended | over 100 s | 9 s |

So the grid now recovers, and is still far from a stall of 2 s. The waits came in two waves.

- **At the faults,** up to 11.6 s. The longest were mostly on streams toward groups that were being cut off, which took the cluster 8 s to do. They are not traced.
- **At the return,** up to 30 s, in two groups. Both leaders were replaced several times. One group was receiving the 4 GB, and its leaders sent about 100 MB/s, with the rations of S742.
  In the other a former leader was busy while the rest waited for a majority to apply entries. It had probably been rolled back, and so had a cold cache, but its log was not fetched.

## The eighth question

S742's fix has not been measured by itself. Does it help, or does it stretch a stall of seconds into half a minute? The two loaded groups answer that, with and without it.

Two runs of each at 2e4c6c6a, in turn, on the same machines. Three of the hot group's followers were killed for 18 s, and nothing moved. All answers were right.

| after their return | with rations | without |
|---|---|---|
| longest wait | 6.4 s; 7.8 s | 14.5 s; 11.6 s |
| refused | 147,568; 488,140 | 599,876; 570,182 |
| changes of leader | 1; 1 | 2; 2 |
| until the last had caught up | 52 s; 17 s | 34 s; 40 s |

So the rations stay, but they are not enough. While the three were away, no call waited over 1.6 s, and none was refused. Within about a second of their return the leader gave way for lack of CPU time, in all four runs, and the longest waits began then.
To try next: let the rations start small, or have the returning followers pass entries on to each other.

The clusters of the last three questions took 183 core-hours.
