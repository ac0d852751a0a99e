# Missing a silent leader sooner

**The problem.** A follower waited 300 to 450 ms for any leader. With two groups of 7 at peak, a leader that fell silent cost its callers 565 to 698 ms: the timeout, and then its backlog.
A killed one cost over 200 ms. The kernel closed its connections only 87 to 110 ms after the signal, probably once it had freed the process's memory.

## Options

| | |
|---|---|
| A fixed timeout of 90 ms, with ticks of 20 | An idle group would cost several times as much, and a crowded machine would elect all the time. |
| A timeout from the gaps between words alone | When traffic ends, the gaps grow from 20 ms to 100 without warning. |
| Mean and variance, as TCP does it | Stalls have a long tail. The worst of the recent ones says more than their variance. |
| **A leader with steady work promises a word every 30 ms, and followers measure how late it is** | Chosen: [`silence.go`](../internal/replica/consensus/silence.go). |

The timeout is 30 ms and four times the worst lateness of the last 8 s, between 90 and 450 ms. A follower's own late ticks count too, so a stall of the whole machine unseats nobody.
A leader that is new, or was idle, has 300 ms for its first 8 s: that is when resends swamp it.

With a short timeout the followers campaign in order of rank, and not at random. Their timeouts differ, so two may still ask at once. The one with the shorter log or the later rank then stops.

## Needless elections

In the simulation a group of five had a call every 20 ms for 300 s. Its leader was stalled for times from a Pareto distribution: at least 15 ms, of shape 1.5, and at most 1 s. Each figure is one run.

| | round trip | before | with a memory of 8 s | and of false alarms |
|---|---|---|---|---|
| no stalls; or 2% of the frames lost, and delays of up to 20 ms | 2 and 100 ms | 0 | 0 | not run |
| three stalls a second | 2 ms | 7 | 6 | 4 |
| | 100 ms | 3 | 2 | 1 |
| one in 2.5 s | 2 ms | 0 | 4 | 1 |
| one in 10 s | 2 ms | 0 | 1 | 1 |
| either of those | 100 ms | 0 | 0 | 0 |

The last column is the final build's. The wrong guess was that 8 s of memory would do. Stalls that came further apart each cost an election. So a silence of over 90 ms that ends after all now counts for ten minutes.
**The first such stall after a calm still costs one election,** which it didn't before: nothing tells it from a death.

With real processes, a grid of each build ran at the same time on four shared cores, for 150 s, beside builds and tests. Groups had three replicas. Except in the last row, the new build had no memory of false alarms yet.

| | elections: before; after | hand-overs: before; after |
|---|---|---|
| 4 groups | 0; 0 | 0; 0 |
| 4 groups, and 100 busy loops for 2 s in each 15 | 1; 1 | 0; 0 |
| 7 groups, and 150 such loops | 2; 2 | 3; 1 |
| the same for 130 s, with the final build | 4; 2 | 1; 2 |

In the last two rows the longest waits were 1.2 and 1.0 s before, and 1.4 and 2.1 s after. Those were not traced.

Another wrong guess was that any delay should lengthen the timeout. A replica that had been paused for a second then gave its next leader the longest. In a story whose leaders are paused in turn
under a flood, the backlog took about 6 s to end, where it had taken 3. A delay that no timeout would have outlasted now counts as an outage.

## Waits

These are the longest waits in ms, on a machine of 32 cores, with each workload cut short after its last fault. No call was refused. In the runs in brackets the machine's CPUs waited for their host for over 50 s.
The builds of the last column also had other changes of the same day, among them [the ranking](ranking-leaders.md).

| | before | with the first version | after |
|---|---|---|---|
| `peak-leader`, the silent leader | 616, (1,142), 653 | 211, 182 | 225, (282), (248) |
| `peak-leader`, the killed one | 212, (261), 207 | 254, 203 | 219, (505), (214) |
| `sick-leader` | not run | 177 | 1,255, (333), (201) |
| `lost-zone` | not run | 556 | 554, (859), (652) |

The noisiest run of `peak-leader` also had a wait of 706 ms before either fault. What is left:

- **A killed leader costs what it did.** It dies 5 s after the traffic has begun, so it still has 300 ms, and the closed connections come first.
- **A throttled leader is silent for just 90 ms at a time.** If its followers don't miss it at once, they learn to wait for it. It then [gives way by itself](denied-or-full.md).

## The registry

In `lost-zone` the longest wait was a frozen service's, for 320 to 410 ms. A trace showed it waiting for the registry's election. The registry has no steady work, and so kept the long timeout.
Gateways and streams add next to nothing: a new leader announces itself.

| | |
|---|---|
| The registry always makes the promise | An idle grid would wake seven processes 33 times a second. |
| It does so after five ticks of work, as others do | An order's first freeze comes within 50 ms. |
| **Any entry makes it promise for 600 ms, and it is believed at once** | Chosen. Its idle heartbeats, and its followers' ticks, have shown how punctual it is. A new leader still has 300 ms for 8 s. |

Two grids of four groups then ran side by side on four cores for 70 s, with four moves a second, and 100 busy loops for 2 s in each 15. Neither 4810e2f4 nor this build had a change of leader, in the registry or elsewhere.
