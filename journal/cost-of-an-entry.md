# What an entry costs

**The problem.** On a quiet machine, `baseline` spent 2,200 µs of CPU for each call of `smoke.toml`, and four cores on 1,800 calls a
second. A leader proposed as soon as the last entry had committed, so a quick disk meant a thousand nearly empty entries a second.
I had assumed that batching would regulate itself. It does, but only by using up the machine first.

**Options.** One build with a switch for each (the switches were never committed). `throughput.toml` at 100,000 calls/s for 8 s, on a
quiet 32-core EPYC, one run each; a repeat of the second row gave 114.

| | µs a call | p50 | p99 |
|---|---|---|---|
| no gap (as in 1fb65ea) | 179 | 17.7 ms | 42.0 ms |
| 3 ms between entries | 125 | 18.9 | 34.6 |
| 6 ms | 92 | 25.2 | 36.1 |
| 3 ms, and 2 processors a replica instead of 4 | 113 | 16.8 | 37.9 |
| 3 ms, 1 processor | 103 | 21.8 | 42.2 |
| 3 ms, huge pages for the cache; for the heap too | 120; 116 | 18.2; 16.8 | 35.1; 29.3 |
| 3 ms, the log written by a raw blocking call | 102 | 17.2 | 28.4 |
| **3 ms, the log written asynchronously, heard through the poller** | **93** | 16.8 | 29.1 |
| that, and 1 processor | 80 | 17.7 | 45.3 |

- **A quarter of the cost was Go's scheduler**, not the disk. A blocking write wakes the runtime's monitor, which takes the processor
  away and starts a thread. The raw call shows that, but would hold up a collection for as long as the disk does. Linux's
  asynchronous write has the gain without the risk, and falls back to the plain call.
- One processor is cheapest and has the worst tail. Huge pages were within the noise. Neither was kept.

**How long a gap.** A fixed one was wrong somewhere. On `hot-group.toml` (one core a replica, a quick disk) the p50 after the moves was
12 ms with 1 ms, 18 ms with 2 ms and 21 ms with 3 ms, for 20% more CPU at the short end. On 343 replicas on one machine even 12 ms
saturated it. So the gap is 1.5 times what commits take, from 1 to 40 ms, and at least half the pause between rounds of stream
frames. A lone caller and a move's messages get none.

A first version used the mean commit time. On one core that includes the leader's own applying, so load lengthened the gap, which
lengthened the applying.

**Followers apply in batches**, when a transcript comes or at their tick, and hear of a commit with the next entry. Only a move's steps
hurry them. **A loaded leader sends from another goroutine**: its sends were 16% of the machine lane, which is the one thing in a
group that can't use a second core.

**Built since:** [sending to only a few followers at once](prompt-followers.md), which also changed the gap;
[followers that carry the streams](who-carries-streams.md), which lost; and [running services side by side](crews.md).

## Two that gained too little

On a full core, all that is done once for an entry is about a twentieth of a follower's time. It matters only at low rates. In `light`, on 2 groups of 3, `perf` gave these thousandths of a core. The columns overlap.

| | all | kernel | sockets and TLS | Go's scheduler and monitor | the log | consensus | the replica | allocation | guests |
|---|---|---|---|---|---|---|---|---|---|
| leader | 590 | 198 | 105 | 110 | 39 | 38 | 45 | 34 | 15 |
| follower | 339 | 108 | 32 | 61 | 39 | 15 | 7 | 18 | 16 |

One processor for each replica, which bounds what fewer wake-ups could gain, saved 12% and no waiting. So that was not built. These were, and had one run each on a quiet machine of 32 cores:

| | with it | without |
|---|---|---|
| a gap of at least 0.3 ms for each replica, divided by the leader's cores: `hot-group` | 717 µs a call, p99 643 ms | 765, 578 |
| the same: `throughput` with one core each | 84, 106 | 85, 114 |
| checking the log's place by `statx`, without its times: `light` | 1,720, and a median of 9.5 ms | 1,566, and 11.2, while denied a core |

Neither gain is beyond the noise, and neither was kept. A gap of 60% of a commit's time left `light` at 9.7 ms. Of its 9.5 ms, 3.0 are waits for the next entry, 2.6 flushes and 2.0 replication.
