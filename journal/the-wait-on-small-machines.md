# The wait of a call on small machines

**The problem.** On [the full grid](where-the-time-goes.md) a typical call takes 106 ms, where the hardware allows 15, though a third of each machine is idle. The guess was that entries are far apart and long, and that steps wait for each other.

**The method.** The branch `experiment/small-machines` lets settings take turns by the wall clock, for 1 or 2 s each. Every node records its entries, and its machine's times, for each turn.
The load is that of a usual group of the full grid, in which a client's call leads to 16 others. It ran on one quiet machine of 32 cores with pinned replicas, and three times as 8 groups of 7 on virtual machines of 2 cores, with a round trip of 2 to 3 ms.

## What sets the wait

A call passes three entries. For each it waits for the gap, and then until a majority has run the entry. The slowest of its 16 callees meets nearly a whole gap, in the slowest group.

| ms, at 31,000 calls/s a group | 2 fast cores | separate machines, on quiet hosts | on crowded hosts |
|---|---|---|---|
| the gap | 2.1, by the busy share | 4.5, by the time of a commit | 6.1, the same |
| from making an entry until it is verified | 1.3 | 4.5 | 7.5 |
| the median call | 9.3 | 41 | 97 |

On quiet hosts the steps add up to about 35 ms, by counting: 6 for six hops, 2 for the gateway's pause, 10 for three gaps and 17 for three entries. So nothing large is hidden there. The hosts' clocks differed by up to 83 ms, which probably is the full grid's "unexplained".

**On crowded hosts the wait follows the one leader whose host takes most of its time.** These are the medians of all leaders' turns in the first run.

| stolen, of the time that the leader's machine wanted | turns | until verified: median; ninth decile, ms | gap |
|---|---|---|---|
| under 10% | 343 | 7; 11 | 6 |
| 10 to 20% | 85 | 9; 14 | 7 |
| 20 to 30% | 46 | 11; 19 | 8 |
| 30 to 40% | 22 | 13; 24 | 9 |
| 40 to 50% | 11 | 16; 34 | 12 |
| more | 8 | 51; 75 | 28 |

Such a leader stayed for 10 to 25 s, beside followers that lost nothing. [A rule for stolen time](stolen-time.md) had been [replaced](slow-leaders.md) by one for late ticks, which was never tried on such machines. The generators' hosts were crowded too, and in the second run they set the wait.

## Kept

### A leader gives way for stolen time

It is one more cause in the one rule of `handover`. Replayed on the records of the first two runs, it halves the worst leader's stolen part: from 31 to 14%, and from 17 to 6%, at the median turn. It would have made 12 and 6 hand-overs in 130 s.

**Its gain in waits is not measured.** In the third run it was on and off for 30 s in turn, but those hosts were quiet, and the medians were the same: 39 to 43 ms. It made three hand-overs under the traffic.
The longest waits of their seconds were 115, 105 and 146 ms, and those of the seconds before them 103, 118 and 119. So they are cheap. With 47 peers, which must all find the new leader, [they were not](where-the-time-goes.md#the-start-traced).

At first a follower that had just started offered a host with no stolen time, and was given the lead. A model that tested rollouts, and had written none of the code, saw that. Now it must have measured for 2 s.

A leader with many peers also passes over [carriers](packets-of-a-leader.md#carriers) on such hosts, from half of that difference. A call passes as many carriers as leaders, and they were chosen by whether they lag a whole tick.
That is kept by reasoning, and shown only in the simulation.

### Idle time buys shorter gaps

The gap grew with the busy share and the time of a commit, and both grow with the gap. So a group at half of its cores' capacity had entries 6 ms apart. Now those two are cut to a third while 40% of the CPUs' time is idle, and not at all at 20%.

| median; p99, ms | as it was | **cut from 20 to 40% idle** | from 5 to 25% |
|---|---|---|---|
| 2 cores each, 78,000 calls/s a group | 34; 60 | 24; 39 | 19; 39 |
| 2 cores each, 31,000 | 9.8; 16 | 7.5; 12 | 7.5; 14 |
| 1 core each, 30,000 | 19.5; 30 | 17.9; 36 | 14.4; 34 |
| 28 replicas share 32 cores, 35,000 | 13.2; 20 | 12.7; 18 | 13.8; 20 |
| the same, 55,000 | 26; 37 | 26; 46 | 24; 39 |
| separate machines, second run | 66; 156 | 69; 194 | 66; 194 |
| third run | 39 to 41; 93 to 97 | | 43; 97 to 101 |

Each figure is three to six turns of one run, or twelve in the last row. The first two rows had the yielding helper below, and the last two a third processor.
**It gains on cores that are a replica's own, and nothing on those virtual machines,** where a packet is dear and the slowest leader has no idle time. So the more careful setting was chosen.

It costs CPU time: in the second row a leader used 1.13 cores where it had used 0.85, and a follower 0.68 for 0.57. So the gap is whole while a replica is away or lags, and faults find what they found before. At first it was whole during moves too, which [callers noticed](calls-before-an-order.md).

The final rule then ran in turn with a build that never cuts the gap (`experiment/whole-gaps`): the first row's load for 15 s, with 100 swaps at 6 s and a leader killed at 12. **The host was crowded, and more so for the old rule, so this is weak evidence.**

| | whole gaps | cut |
|---|---|---|
| cores denied | 2.8, 2.9, 0.4 | 1.1, 1.5, 0.7 |
| the median wait in the 4 s before the order, ms | 53, 75, 42 | 32, 239, 29 |
| the order, s; its stall, ms | 1.4, 2.1, 0.72; 474, 1,431, 178 | 0.77, 1.0, 0.73; 239, 629, 160 |
| the longest wait from the kill on, ms | 273, 621, 263 | 280, 293, 596 |
| calls refused | 12%, 4%, none | none |

In the last run the median stayed at 83 to 214 ms for the 3 s after the kill. That, and the 239 ms, were not traced.

## Tried, and not kept

| | on 2 fast cores, at 78,000 calls/s a group | on separate machines |
|---|---|---|
| A third or fourth of Go's processors. A round takes both, so frames lie in their sockets, and a flush seems as long as its entry | 44.5 to 35.8 ms with four, and in another run 34.3 to 32.8 with three, for 5 to 10% more CPU time | 0 to 5%. Background work [counts on having two](background-turns.md) |
| The helper of a round looks at the sockets between shards | 44.5 to 39; 34.3 to 34.3 | nothing that showed |
| No spreading | 44.5 to 63 | nothing. An entry takes 2.8 ms, not 2.3 |
| A short gap whatever is idle | 44.5 to 22 | 97 to 115 ms, and the p99 from 286 to 442 |
| No waiting of an acknowledgement for its hash; no batched followers; no pause in the gateway | | nothing that showed |
| Relays with few peers: three of six followers get entries from a peer; two | | 41 ms; 39 to 41, against 39 to 41 |

**Wrong guesses.** That the gap was long: it is 4 to 6 ms. That steps waited for Go's processors: they do, and it hardly matters. That a hand-over was too dear to make for a few milliseconds.

## What stands in the way

- **Three entries in series,** each with a round trip, a gap and a run. Only sending a slice before its entry is verified would shorten that, and the receiver's log would then hold what may never have happened.
- **The leader's machine.** With 7 peers it has 6,800 packets a second and sends 37 MiB/s, and the tunnel takes 0.55 cores just when an entry is to be run. Each of its followers has 600 packets.
- **Bytes written.** A follower writes 9 to 10 MiB/s for the log and checkpoints, and compactions bring that to 14 to 17. Those were a tenth of a leader's time in one profile, and run between entries. They were left alone.
- **One core's capacity.** In a profile of a full core the guest has 13%, copying memory 8%, the kernel 4.5%, compactions 4% and checkpoints 3%. No other function has 3%. Nothing there gives the eighth that a gain of a third over 4810e2f4 lacks.

## `light`

It has not become slower. On one machine, in turn, 4810e2f4 had medians of 15.6\*, 10.5 and 12.9\* ms between groups, and a518d950 14.0\*, 10.7 and 13.4\*, at the same CPU time. A star marks a run that was denied about a core or more.
The 8.5 and 9.5 ms were from different machines. A flush took 1.1 ms on this one, with 28 replicas on one disk, and a gap is no shorter than that. One processor for each replica gave 9.8 ms against 10.6, and a gap of 60% gave 10.2 with a worse p99. **The target of 6 ms is missed.**

## `hot-reads`

**Nothing was changed, and the target of 1.5 times is missed.** In three runs on that crowded host, the writes' p99 in a usual second went from 2.9, 2.6 and 2.5 ms to 5.2, 10.8 and 4.7 when the reads began.
The reads fill the followers' cores to 96%, so the leader takes some too, and is 78% busy. A read runs for 200 µs and can't be interrupted, and a write may wait for one at each of its steps.
With reads, the writes' median and p99 were 1.8 and 4 ms. A second of Go's processors on the one core gave 2.0 and 5, and later nudges changed nothing. A leader that takes no reads would [cost the target for reads](queries.md#figures).
