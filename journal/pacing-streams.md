# Pacing streams by what a frame costs, and by distance

**The problem.** A leader paused 300 µs for each peer between its rounds of frames, whatever a frame cost: 14 ms at 48 groups, and 42 ms at 140. A call
waits half of that twice. The window (4 MiB) and the time before a poll (about 130 ms) assumed that all groups are in one building.

## Measuring the round trip

| option | why, or why not |
|---|---|
| the kernel's estimate (`TCP_INFO`) | Linux only, and it ends at the nearest proxy. Not built |
| pings from a replica, as `replica/delay.go` sends | two packets and two wake-ups for each sample and peer, and gateways would need their own |
| **a stamp that rides with a frame, and returns with the peer's next write** | no packet of its own, and one implementation for all nodes |

`World.RoundTrip` is the least of 16 samples. A mean would include queueing, and a window that followed it would lengthen the very queue.
`delay.go` keeps its pings: they carry each replica's offer to lead, and must show load within a second.

## The rules (`replica/pacing/streams.go`)

- The pause is eight times the median cost of sending a small frame, for each frame of the round. The factor is reasoned, and was not searched: at 20 µs a frame, 47 peers and 31,000 calls/s,
  sending and receiving cost a call 8 µs. A factor of four would cost 16, which is a third of the aim for a whole call. **That was wrong,** and [the pause is a limit again](packets-of-a-leader.md).
- The window grows by its own size for each 20 ms of round trip, up to four times. A poll waits one round trip longer. A group 250 ms away is no longer polled (`TestADistantGroupIsNotPolled`).
- Services' messages are still held to 2 MiB unacknowledged (`LongStreamBytes`), about 23 MB/s between two groups that are 80 ms apart (calculated). That bound decides what an entry does,
  so it can follow the round trip only through the log. That is not built.

## What else grew with the grid

- A move's row is urgent only for its two ends. Other groups get it with the registry's next round.
- A group lists its own services, where it scanned every row. It also lists its streams, where it scanned 1,025 slots in each entry: 0.9% of a replica's CPU at a light load, in one profile.
- A group could hold only an equal part of 160 MiB for another: 1.15 MiB at 140 groups. An acknowledgement now lifts that bound for 250 ms. A figure of credit in each frame
  would be more exact, but needs new stored state, and what exceeds the receiver's memory [waits on its disk](bugs/S16-calls-shed-after-an-outage.md) anyway.
- In the simulation, 48 and 140 idle groups of one replica exchanged no frame in 10 s. Each gateway still exchanged two frames a second with each group.

## Measured

A quiet machine of 32 cores with one disk, 7 s of traffic, three runs of each, alternately. Every answer was right. The control (`experiment/fixed-pacing`) has 300 µs a peer and plain timers.
The new build also had the log's change from [runtime-settings](runtime-settings.md), so the pacing was not measured by itself. The groups of 3 had 2,000 calls/s each.

| | µs a call: control | new | p50, ms: control | new | p99, ms: control | new |
|---|---|---|---|---|---|---|
| `light` | 1539, 1484, 1454 | 1466, 1447, 1502 | 10.3, 9.7, 9.4 | 9.9, 9.6, 9.1 | 21, 16, 16 | 16, 17, 20 |
| 4 groups of 3, on 3 cores | 301, 237, 240 | 291, 250, 274 | 10.0, 5.1, 5.1 | 6.9, 4.7, 5.6 | 47, 14, 12 | 37, 25, 34 |
| 48 groups of 3 | 279, 267, 280 | 275, 277, 278 | 688, 182, 155 | 176, 119, 106 | 2500, 1500, 1600 | 1400, 1700, 1200 |

A call costs 0.95 to 1.11 times as much at 48 groups as at 4, but the control is within 1.2 too. That is weak evidence: 147 replicas crowd one machine, and so batch far more.
Only the p50 at 48 groups gained. The p99 at 4 groups was worse in two runs of three, and the cause is not known. Separate machines have to settle both.
