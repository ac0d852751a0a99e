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
  sending and receiving cost a call 8 µs. A factor of four would cost 16, which is a third of the aim for a whole call.
- The window grows by its own size for each 20 ms of round trip, up to four times. A poll waits one round trip longer. A group 250 ms away is no longer polled (`TestADistantGroupIsNotPolled`).
- Services' messages are still held to 2 MiB unacknowledged (`LongStreamBytes`), about 23 MB/s between two groups that are 80 ms apart (calculated). That bound decides what an entry does,
  so it can follow the round trip only through the log. That is not built.

## What else grew with the grid

- A move's row is urgent only for its two ends. Other groups get it with the registry's next round.
- A group lists its own services, where it scanned every row. It also lists its streams, where it scanned 1,025 slots in each entry: 0.9% of a replica's CPU at a light load, in one profile.
- A group could hold only an equal part of 160 MiB for another: 1.15 MiB at 140 groups. An acknowledgement now lifts that bound for 250 ms. A figure of credit in each frame
  would be more exact, but needs new stored state, and what exceeds the receiver's memory [waits on its disk](S16-calls-shed-after-an-outage.md) anyway.
- In the simulation, 48 and 140 idle groups of one replica exchanged no frame in 10 s. Each gateway still exchanged two frames a second with each group.
