# A call's distance to the roofline

The roofline is 24 µs of CPU for a call between groups, over all replicas. It assumes four replicas that execute, at 2.5 µs of guest and 1 µs of host each, three that spend 1 µs,
3 µs for bytes, and 4 µs for packets and flushes. The target is 50 µs at 500,000 calls/s. **It is missed: a call takes about 120 µs, and 32 cores carry about 210,000 a second.**

## Measured

`throughput` for 7 s on a quiet machine of 32 virtual cores, in turn. Every run refused some calls. The middle rows have the changes of several pages: [entry-budget](entry-budget.md),
[queued-writes](queued-writes.md), [new-keys](new-keys.md), [spreading](spreading.md), and others' to the sandbox and the pacing.

| offered | build | µs a call | answered, 1,000/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 200,000/s | 6f67fbe1 | 133, 129, 132 | 191, 194, 188 | 69, 49, 41 | 362, 274, 459 |
| | now, built with `-pgo=off` | 123, 122, 126 | 190, 191, 185 | 29, 32, 34 | 266, 266, 332 |
| | now | 120, 121, 121 | 193, 191, 193 | 31, 27, 33 | 185, 189, 209 |
| 250,000/s | now | 119, 114 | 201, 213 | 67, 60 | 477, 360 |

## Item by item

One run at 225,000 calls/s cost 124 µs. `perf` sampled its 28 replicas, and each sample went to the innermost part on its stack. The gateways take about 4 µs, which leaves 120.

| | µs | roofline | why |
|---|---|---|---|
| the guest's own code | 29 | 10 | two handlers and a share of the drive call, in Go, with metering |
| entering the sandbox, its imports, and resetting its memory | 18 | in that | |
| turns, and carrying out effects | 15 | 4 for all the host | no function is above 1% of a call |
| records of calls, callers, tickets and sessions | 7 | | |
| the executor, its rules, and its queue of writes | 10 | | |
| the store's cache and digests | 6 | |  |
| asking for memory ahead | 3 | | probably walks of the page tables |
| routing, merging and streams | 6 | | on one thread |
| timing the steps | 1.5 | | |
| checkpoints and compactions | 3 | 0 | 7% of a replica in `four-groups`, whose values are larger |
| allocating and collecting | 5 | 0 | |
| the scheduler, and waking threads | 8.5 | 0 | |
| TLS and sockets; Raft and the replica; the log | 5; 1.5; 1 | 7 | at the roofline |
| followers that don't execute | 0 | 3 | |

Running the entries is 95 µs, against 14. That factor of 6.8 is three factors:

1. **Seven replicas execute, not four: 1.75.** That was [chosen](who-executes.md), for the slowest calls. It costs a replica's own machine nothing that the leader doesn't pay too.
2. **A full machine runs the same code more slowly: about 2.** One replica takes 13.6 µs there. `BenchmarkThroughput` counts 45,500 instructions for a call, and its host and store take 2.0 to 2.8 µs
   alone on a quiet machine, 4.4 to 6 beside other work, and 6.7 here. The 28 replicas share the processor's last cache, and probably each core is two of the virtual ones. [Spreading](spreading.md) is about 13% of it.
3. **The rest, about 2, is instructions:** 29,000 in the guest and the sandbox, and 16,500 in the host and the store.

So 50 µs on one such machine needs fewer replicas to execute, or half the instructions and no slowing down. No cheaper bookkeeping gets there: with no host and no store at all, a call would take 75 µs.

## Tried

| | by itself | |
|---|---|---|
| Building with a profile (`deploy/meridian.pgo`) | 9% of the host in its benchmark, twice; 1 to 4% of a call, above | Kept for real machines, but not as the default: a first build takes about 6 minutes of CPU time more, which is 3 minutes of a newcomer's first command on 2 cores |
| Renewing that profile, after our own compiler and the host's new packages. It is from 2 groups of 3 on four cores, with a tenth of the calls from clients | 13,479 instructions in `BenchmarkCalmCall`, against 13,934 with the old one and 14,261 with none. On busy cores a whole call showed no difference: 79 to 83 µs, 75 to 81, and 80 to 81 | Kept |
| Huge pages for Go's whole heap, collapsed each second | 128 and 127 µs, against 133 and 129 under a profiler; 151 in a starved run | Not kept: within the noise, and it may stall the process |
| Reading varints without a loop | 1.6% of the host's instructions | Not kept |
| Followers timing only steps with much fuel | not measured | Undone: a test showed a hold-up with little fuel, which a new leader must know of |
| Asking ahead for the memory of messages that are routed, of outcomes, and of records that are written back | not measured alone | Kept. It costs about 1,000 instructions a call |

## A replica's memory

With a full cache of 512 MiB, 50,000 scattered writes a second and 300 moves, the larger of two replicas peaked at 812 MiB. On separate machines one had reached 954 MiB. That build had no cgo, so Pebble's 64 MiB of blocks were in Go's heap,
as was the cache's index of 65 MiB, and the heap could double. The index is now in the cache's own pages, and a heap may double only by the part of it that has pointers.
In two later runs of `four-groups` on separate machines the largest replica took **782 and 767 MiB**.
