# Eight groups on separate machines

The [full grid](where-the-time-goes.md) left three things unexplained, and one machine of 32 cores shows none of them: its replicas have whole cores, and no packets.

1. Why does a typical call take 106 ms, against a limit of 15, on machines that are a third idle?
2. How fast do copies go on two cores, once they count idle cores and send each byte once?
3. What do callers wait while three of seven replicas are away?

`workloads/eight-groups.toml` has the full grid's load for each group, and its whole order, on a sixth of the machines: 56 of 2 cores, 7 for the registry, and 4 for gateways and generators.
It was cut to 70 s, with the order at 20. The round trip was 2 ms. Every answer was right in every run.

**The machines were virtual, and each borrowing gave others.** Their hosts denied them different amounts of time, which sets the waits more than any change here does. So only runs with the same letter compare well.

## The wait of a call

It follows the time that the worst leader is denied: see [the wait on small machines](the-wait-on-small-machines.md).

## The order

| machines | build | cores denied, of 2 | 498 moves | the hottest service | 3.7 GiB | longest stall |
|---|---|---|---|---|---|---|
| A | a518d950 | 0.26 | 53 s | 28 s | 106 s | 723 ms |
| B | with [idle cores](idle-cores.md) | 0.10 | 14.5 s | 17 s | 70 s | 378 ms |
| C | and [pages passed on](passing-pages-on.md) | 0.13 | 13.5 s | 23 s | 85 s | 561 ms |
| C | and direct writes, which were not kept | 0.12 | 12.9 s | 18 s | 92 s | 482 ms |
| D | 32879b38, which has all that was kept | 0.18 | 14.1 s | 17 s | 85 s | 476 ms |
| D | a518d950, straight afterwards | 0.25 | 52 s; one aborted for lack of disk | 56 s | 80 s | 2.2 s |

On D the round trip was 4 ms. The new build also ran a control there, in which the stalls' p99 was 528 ms, against 476 with the order. So **on these machines the order can't be told from their own noise.** The bystanders' p99 still doubled.

**The large move has gained nothing that shows.** The traffic stops 50 s after the order, and it then needs over half a minute more. That is 45 MiB/s on average. [Earlier](where-the-time-goes.md), writing held such machines to 100 with no traffic. This run's copy was not traced.

### Where that order's time went

This is 32879b38 on D. The limits are counted [as for the full grid](where-the-time-goes.md): 0.9 s for the 499 moves, and 7.4 s for the large one.

| s after the order | half of the moves | 90% | all but the two largest | the last |
|---|---|---|---|---|
| have left the queue | 1.3 | 6.0 | 12.0 | 12.0 |
| have ended | 2.6 | 8.5 | 14.1 | 85.4 |

| cores, of 2: before the order → during it | computing | in the kernel | denied | idle | sent; written, MiB/s |
|---|---|---|---|---|---|
| leaders | 0.61 → 0.64 | 0.62 → 0.63 | 0.17 → 0.21 | 0.60 → 0.52 | 27 → 26; 20 → 27 |
| followers | 0.50 → 0.57 | 0.32 → 0.41 | 0.22 → 0.17 | 0.96 → 0.85 | 2 → 12; 20 → 26 |
| the followers that send the 3.7 GiB | 0.50 → 0.69 | 0.26 → 0.50 | 0.11 → 0.14 | 1.13 → 0.68 | 0 → 51; 15 → 24 |
| those that take it | 0.43 → 0.54 | 0.39 → 0.64 | 0.38 → 0.23 | 0.80 → 0.58 | 5 → 11; 18 → 55 |

The last of the 499 were services of about 15 MiB that had waited in the queue for 11 to 12 s, and the hottest service. Followers still leave 0.85 cores idle.

## Three of seven away

4 s after the order, three replicas each of three groups and the registry were killed, for 25 s.

| machines | build | cores denied | refused | p99; longest wait | largest replica |
|---|---|---|---|---|---|
| A | a518d950 | 0.23 | 9.6% | 4.8 s; 8.5 s | 1,421 MiB |
| B | with [a spared follower](a-weak-majority.md) | 0.08 | none | 181 ms; 801 ms | 2,741 MiB |
| D | 32879b38 | 0.26 | **22%** | 8.8 s; **12.1 s** | 901 MiB |
| D | a518d950, straight afterwards | 0.25 | 0.13% | 2.9 s; 7.0 s | 980 MiB |

**These runs don't show that sparing and refusing gain anything, and on D the new build did worse.** The run on B had far quieter hosts. Its memory was S2750.
On D each run killed other replicas. In the new build's, group 1 then needed two followers that were denied 0.76 and 0.96 cores, and it stood still for 8 s ([S2751](bugs/S2751-a-needed-follower-is-behind.md)). Nearly all calls were refused meanwhile, and a tenth to a half for 25 s more.
In the old build's run no host of those three groups was denied over 0.6. So luck explains some of the difference, and how much is not known. Repeat it with the same victims.


## Far zones

What do a move, a lost leader and a catch-up cost with round trips of 100 ms between zones? `workloads/far-zones.toml` ran once at a518d950, on 11 machines.
Each of its two groups had two replicas in each of two zones, and one in a third. The gateway was in the first. No call was refused. The groups' leaders changed only when they were killed. The registry's changed once, which was not traced.

| | | in round trips |
|---|---|---|
| a usual call, which leads to calls between the groups | 510 ms; 420 with other leaders | 5; 4 |
| 100 small moves; one of 512 MiB | 5 s; 15.7 s | |
| the longest freeze | 669 ms | 6.7 |
| the longest wait during the order | 1.9 s | 14 more than usual |
| that after a leader was killed | 1.3 and 1.6 s | 8 and 12 more |
| while two replicas were away, and when they caught up | a p99 of 733 ms at most | |
| from their return until they were level, after 15 s away | 4.8 and 6.4 s | |

The longest wait met a freeze, and was then slow in applying and committing too. That was not traced.

## Power cuts

Does every promise hold when machines really lose what they have not flushed, during waves of moves and catch-ups? `workloads/restless-groups.toml` ran once at f58fe91a, on 16 machines.
The power was cut 13 times: six times for one replica, four times for a whole group, once for the registry, and twice for all 15 replicas. Ten catch-ups by a peer's changes were installed, of 14 that began.

All 1,047,978 answers were right, and every value was read back. 7,129 moves were done, and one was aborted cleanly. 77,022 calls were refused, while or just after a whole group was down.
An outage of about 1.5 s cost waits of 5 to 6.5 s. A group's first leader was still replaying, and gave way 1.4 s after its election.

## The same victims

The last run with faults did worse than a518d950, with other victims, and was not repeated after [S2910](bugs/S2910-an-outage-was-taken-for-strain.md).
Is 409739d9 worse than a518d950 when both lose the same replicas, on the same machines? And what do the senders and receivers of the 3.7 GiB spend their time on?
One machine has neither packets nor unequal hosts, and both set those figures. The same 67 machines answer it, with the builds in turn.

Six runs of 70 s on one set of machines, in the order of the table. The round trip was 2 ms. Three replicas each of groups 0, 1 and 5 and of the registry were killed at 24 s, for 25 s. Groups 0 and 1 are the hot ones, and 5 takes the hottest service.
The seed chooses the victims. Every answer was right. The generators were late by 4 to 14 ms at p99. Groups 0, 2 and 6 were under the profiler in the first run, and 0, 1 and 5 in the fifth.

| build | seed | cores denied: mean; worst | refused | longest wait: while they were away; from their return on | 499 moves; 3.7 GiB |
|---|---|---|---|---|---|
| 409739d9 | 8 | 0.04; 0.60 | 1.4% | 6.6 s; 1.8 s | 57 s; 99 s |
| a518d950 | 8 | 0.03; 0.26 | none | 0.9 s; 0.5 s | 60 s; 95 s |
| 409739d9 | 9 | 0.04; 0.43 | 2.6% | 0.6 s; 21 s | 65 s; 98 s |
| a518d950 | 9 | 0.06; 0.48 | 27% | 68 s; 45 s | 81 s, and two aborted; 110 s |
| 409739d9 with [a warm catch-up](a-warm-catch-up.md) | 9 | 0.05; 0.30 | 0.5% | 7.7 s; 0.4 s | 65 s; 99 s |
| the same | 8 | 0.05; 0.75 | 1.1% | 2.1 s; 0.4 s | 29 s; 90 s |

**So neither build is always the worse.** The later one lost with one seed and won by far with the other. The same victims don't make the same run: who leads, and which host is denied time, change by the minute.

| the bad runs | why |
|---|---|
| 6.6 s | The hot group lost its leader, and was then led by a replica whose cache was cold ([S3000](bugs/S3000-a-replica-stayed-cold-after-a-delta.md)). Its followers kept up, so it was not strained, and the first call was refused 7 s after the kills. |
| 21 s | The hot group needed a follower that was denied 0.5 to 1 core, while the other three each sent a delta. Those who returned then replayed with cold caches, and so did a leader that had been deposed. |
| 68 s | That same follower was behind when it came to be needed ([S2751](bugs/S2751-a-needed-follower-is-behind.md)), and the old build neither spared it nor refused in time. |
| 7.7 s | The hot group elected its slowest machine, which gave way only after 4 s. The backlog was in mailboxes, where most calls waited under 2 s and a few for all of that time. |
| 2.1 s | Group 1 needed a follower that was denied 0.9 cores. The refusals lasted 2 s. |

**The large move is bound by its receivers' writes.** It went at 20 to 50 MiB/s under the traffic, and at 80 with none, when writing took two thirds of their time. A sender spent under 0.05 cores on it, by three profiles.
Three quarters of a receiver's time for the copy were in the kernel's `write`. On an idle machine of that cluster, 256 MiB cost this much CPU time, in one run of each:

| | ms for each MiB |
|---|---|
| into fresh pages of the page cache | 3.4 to 4.3 |
| into pages that are dropped once they are written back, and so used again | 0.4 to 0.5 |
| past the cache | 0.06 to 0.2 |

That agrees with [the earlier finding](past-the-page-cache.md): these machines give free memory back to their hosts, and pay for each page again. Dropping the pages was not built, since direct writes only moved that cost to the later rounds and the calls.
In the first run a majority had its copies about 11 s before the move ended: the destination's leader was the slowest, and gave way only then.

**A wrong guess** was that the senders set the pace, since they ask for a rest after nearly every page: the rests are too short to matter.

The cluster was held for 26 minutes, which is 64 core-hours.
