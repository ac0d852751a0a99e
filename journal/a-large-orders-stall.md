# The stall of a large order, with data in memory

**The problem.** `lumpy-order` stalled for 108 to 181 ms with groups of 7, and its bystanders' p99 rose 5.2 to 5.5 times. The report said "applying entries", so the guess was that some entries hold far too much.

**The method.** A build with a probe wrote each entry's time by kind of work, and the leader's gap with its inputs. Go's traces and `perf` showed what else had the core.
All runs have groups of 3 with one core each, in memory, with the order at 5 s and the traffic cut to 17 s. They had 12 cores of a machine that others were using.
**That machine's speed varied by more than any change gained.** So each run names the time that a follower took for one step of a service during the order. One run had a control: the stall was 133 ms, and the control's 24.

## Where the time goes

One leader, in one run, in ms of each second.

| | before the order | its first second | its fifth, with only copies | the first second with the pauses, in five runs |
|---|---|---|---|---|
| the services' turns | 198 | 248 | 201 | 236 to 295 |
| yielded within entries, to sockets, the collector and background work | 38 | 180 | 36 | 86 to 210 |
| starting mirrors, which reads small services | | 63 | | 31 to 53 |
| storing those that arrive | | 54 | | 21 to 28 |
| opening copies | | 9 | 8 | 8 to 15 |
| rows and takeovers | | 9 | | up to 6 |
| making room in the cache | | | 34 | |
| entries in that second | 984 | 248 | 612 | |
| their gap, ms | 0.9 | 6.4 | 1.6 | |

The last column's runs also held the gap (see below). Begin, Expect, seals and releases each took under 5 ms of a second. The limit for the whole order's work in entries is thus about 0.4 s, or 4% of the 10 s that its copies need.

- **No entry is very long.** The longest of the first second took 8.5 ms, with 4 for starts or 4 for arrivals. But a call passes three entries, and waits for about six gaps. So a few milliseconds in most entries make a stall.
- **The pace had no hold on tiny moves.** It was at its floor of 5%, and 800 still moved each second, since the registry bounds how many run at once, and each needs only a wave or two. The hottest go first, so the first 200 ms were the worst.
- **Services of 300 to 600 KiB went through the logs too,** when the pace began just above the line from which the registry makes them copies.

## The choice: a pause after each start

All of a small move's work in the logs follows from the entry in which its source starts the mirror. The destination can't put its part off, since calls wait behind it in the stream. So the bound is at the source ([`starts.go`](../internal/statemachine/host/departure/starts.go)):

- Each start is followed by a pause, by its work and by the square of the load of the busier group. From 15% of a core on, that allows 6 KiB a millisecond.
- The load is counted in fuel, so it is part of the state, and the moves' own work doesn't raise it. The destination names its own in `Ready`.
- A service that gives way starts only after the pause, and not in an entry that leaves calls waiting. If its own pause would be over 25 ms, it is copied. None waits for over 500 ms, or the registry would take it for halting and begin more.
- Orders of up to 32 moves, urgent moves and overloaded groups don't give way.

## Figures

One build with switches, which also had the changes that keep the cache warm through a swap. The variants of a seed ran in turn, and each node compiled for itself.

| | seed | a step, µs | stall, ms | p99 of the first 3 s, ms | bystanders' p99: ms; ratio | the order, s | CPU, µs a call |
|---|---|---|---|---|---|---|---|
| neither | 51 | 8.8 | 128 | 48 | 63; 4.0 | 11.3 | 226 |
| | 52 | 8.7 | 122 | 43 | 50; 2.9 | 8.3 | 218 |
| | 53 | 9.4 | 151 | 60 | 48; 3.5 | 13.3 | 229 |
| | 54 | 10.0 | 161 | 88 | 75; 3.7 | 13.6 | 236 |
| **the pauses** | 51 | 9.1 | 82 | 27 | 29; 5.2 | 11.8 | 222 |
| | 52 | 9.3 | 89 | 45 | 39; 4.2 | 14.0 | 233 |
| | 53 | 9.7 | 125 | 54 | 60; 4.3 | 13.1 | 244 |
| | 54 | 11.2 | 171 | 91 | 96; 5.3 | 15.3 | 242 |
| the held gap | 51 | 10.1 | 210 | 72 | 75; 4.7 | 12.5 | 241 |
| | 52 | 11.7 | 171 | 94 | 69; 3.9 | 15.2 | 231 |
| both | 51 | 9.3 | 139 | 39 | 59; 3.1 | 15.9 | 241 |
| | 52 | 11.2 | 168 | 65 | 62; 6.3 | 16.4 | 254 |
| | 53 | 6.9 | 59 | 22 | 22; 4.0 | 11.6 | 218 |

The pauses lowered the stall for three seeds of four, each time on a slower host. **That is weak evidence, and both targets are missed.** The ratio is worse in all four, in part since the seconds before those orders happened to be quicker. The pauses' parts were not timed apart.

| one run each, shortened | without the pauses | with |
|---|---|---|
| `draw upheaval 7001`: stall; bystanders' p99; the order | 126 ms; 60 ms; 16.7 s | 130 ms; 99 ms; 17.1 s |
| `7002` | 225 ms; 139 ms; 22.2 s | 134 ms; 97 ms; 21.6 s |
| `7003` | 255 ms; 171 ms; 20.4 s | 210 ms; 148 ms; 20.2 s |
| `busy-order`: stall; the large order; the small one | 47 ms; 13.1 s; 0.4 s | 52 ms; 12.3 s; 0.3 s |
| `drain` | 6.2 and 7.2 s | 5.5 s |
| `hot-group`, with compiled modules and the held gap: the order; cooled | | 1.3 s; 1 s |

**What it costs.** About 150 small services leave a busy group each second, where 400 did. An order that also has copies hardly notices, and one of only tiny services takes that much longer.

## Tried, and not kept

- **A gap that only calls set.** The gap goes by the square of the time in entries, to which moves add their own work and all that runs while an entry yields. So during moves the leader priced the calls by their fuel, at what they had cost before.
  With the pauses, on a fast host, it gave the best runs: a median of 3 to 6 ms during the order, and stalls of 59 and 75 ms. On a slow one the core was then 99% busy, the copies starved, and the longest waits were no shorter.
  A leader of 7 has less to spare, and [an earlier attempt](fresh-memory.md#time-traded-for-calls-not-kept) ended likewise. It is in the commit "Set a leader's gap by its calls alone while moves run", with its tests. It has not run with groups of 7.
- **A pause in proportion to the load,** not to its square. `drain`, whose calls take 1 to 3% of a core, then took 10.6 s.
- **A quarter of the tiny moves' room in the registry, and a share of at most a quarter.** One run: a stall of 78 ms, and an order of 12.8 s. But a room is a rate only for a given latency, and the registry knows neither a service's keys nor the calls' load.
- **That share with the pauses and the held gap:** stalls of 139 and 194 ms, on a noisy host.

## What stands in the way

- **Collections.** An order raises a leader's garbage from 22 to between 40 and 100 MiB a second, so it marks for 3 to 7% of the time. In the records of 14 leaders, 23 to 78% of the entries of over 8 ms fell in those spells. The marker keeps the core for up to 7 ms when an entry yields.
  Half of the garbage is copies of the log's bytes: the frame, the entry, Raft's clone of it, the slice and its frame. One run with twelve times the slack took 1,271 MiB, on too noisy a host to show a gain.
- **Modules.** Each that a destination lacks is one entry of 2 MB, which no pause divides. Proposing it took 2 to 3 ms and once 22, and a leader's other work then held the core for 3 to 10 ms at a time. Two come in the order's first 100 ms, which is where the best runs have their stalls.
  Moves also wait for the compiler. That probably is why the small order of `upheaval` began 2 to 4.5 s late, and why `hot-group` took 9.6 and 14.5 s without `--cache`, with or without these changes, on cores that were all full.
- **The core has little to spare.** On the slow host a leader's calls take 70% of it. A burst, a collection and a checkpoint together then make a backlog, whatever the moves' pace. The pauses also carry the tiny moves into later bursts.
- **A start costs 0.15 to 0.35 ms,** mostly in Pebble's seeks, though the pairs are in the cache. The cache can't list a space's keys.

## Wrong guesses

- That the thousands of messages to begin and expect were the first second's work, or the rows.
- That a few long entries held the stall.
- That a shorter gap must shorten the longest waits. It shortens the median while the core has time.

## With groups of 7, against the release

`lumpy-order`, cut to 28 s, on a quiet machine of 32 cores. The builds took turns, with the same new seeds. 7222909b has the pauses, [the warm cache](arriving-warm.md), and [modules in parts](at-the-limits.md#new-code-on-a-busy-group).
Its nodes compile for themselves, and the release's share one cache. A star marks a run in which the machine was denied about a core.

| | 409739d9 | 7222909b | the target |
|---|---|---|---|
| in memory: the stall, ms | 289\*, 146, 199 | **76, 99, 108** | |
| its control's | 43\*, 35, 54 | 55, 38, 33 | 25 ms apart: met in one |
| bystanders' p99, times | 5.2\*, 5.2, 7.8 | 3.1, 4.0, 4.6 | 1.5: missed |
| the order, s | 17.6\*, 9.3, 8.4 | 11.4, 12.0, 11.3 | |
| CPU for a call, order and compiling included, µs | 483\*, 429, 412 | 453, 459, 437 | |
| on the shared disk, with no control: the stall, ms | 230\*, 425, 406 | 299, 132, 433 | 100 ms above the control: missed |
| the order, s | 14.0\*, 17.3, 21.2 | 25.2, 11.7, 21.6 | |

`throughput` took 92, 93 and 92 µs for a call, against the release's 102\*, 92 and 92.

An earlier series, without the parts, gives each change's share. With only the warm cache the stall was 352\*, 182\* and 176 ms. With the pauses and the held gap it was 234\*, 147 and 143.
Each quiet run's longest wait then fell due 0.11 to 0.17 s after the order, as the first modules came. So the parts probably gained the rest, though they were not timed alone.

**On the disk nothing was gained.** In the four slow runs the longest wait had 177 to 291 ms of flushes. The disk is shared by 21 replicas, and [takes 505 MiB/s once it has had 7 GiB](tables-in-one-pass.md#the-disks-own-limit), and the loading writes about that much.
A quiet disk didn't show that here, so no remedy was tried.
