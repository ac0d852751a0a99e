# Figures of many builds

At 409739d9 the manual had this table. Each row had its latest figure, so they are of many builds. [performance.md](../docs/performance.md) now has only what was measured on the last build.
The methods and commits are in [figures-of-format-27](figures-of-format-27.md), [the-last-comparison](the-last-comparison.md#where-the-manuals-figures-come-from), [the-full-grid](the-full-grid.md#the-fifth-question) and [where-time-goes-on-separate-machines](where-time-goes-on-separate-machines.md#the-fourth-question).
A star marks a run in which the machine was denied over a core on average.

| workload | what it does | figure | result | target |
|---|---|---|---|---|
| **On one machine of 32 cores** | | | | |
| `hot-group` | one of 4 groups of 7 is overloaded, and its 40 busiest services are moved. Each replica has one core | until it has cooled (`cooled_s`) | 1, 1, 1 s | 1 s: met |
| | | stall | 266, 250, 223 ms | 400 ms: met |
| | | calls rejected, with the order 5 s after the overload | 13, 13, 11% | |
| | a like overload among 3 groups, with no operator | calls rejected; longest wait | none; 361, 352, 313 ms | none; 500 ms: met |
| `surge --autopilot` | traffic to three services of 384 MiB triples, with no operator. Each replica has one core | until their group has cooled | 1, 3, 1 s | 2 s: **missed** in one |
| | | calls rejected; longest wait | none, 4.2%, none; 0.45, 1.7, 0.24 s | none: **missed** in one |
| `busy-order --control` | two busy groups trade or give away 1,404 services, and a small order follows | the large order; the small one | 11.1, 7.6, 10.4 s; 0.5, 0.4, 0.3 s | 15 s; 1 s: met |
| | | longest wait; the same with no moves | 184, 93, 156 ms, and once 1.2 s when [the disk turned slow](calls-before-an-order.md); 29 to 31 ms in earlier runs | 25 ms apart: **missed** |
| | | p99 of other services' calls, over that before | 7.0, 3.4, 8.3 times; in memory 2.8, 2.2, 2.8 | 1.5 times: **missed** |
| `storm` | 500 moves at once among 8 groups of 7, while replicas fail. No call was rejected | until all are done | 5.2, 4.1\*, 4.2, 5.2 s | 4 s: **missed** |
| | | longest stall | 1.2, 1.4\*, 1.2, 1.4 s | 1 s: **missed** |
| `drain` | a group gives away 10,000 small services, at 2,000 calls/s. Each replica has one core | until all are done | 5.5, 5.6, 5.6, 5.8 s | 7 s: met |
| | | stall | 68, 46, 43, 54 ms | 60 ms: **missed** in one |
| | 1,000 of 64 to 512 KiB | until all are done | 4.3, 4.2, 3.9, 4.4 s | 3 s: **missed** |
| `four-gigabytes` | a service of 4 GB moves between groups of 3, while it is rewritten at 6 MiB/s | time for the move, on one shared disk; in memory | 27 s; 8.4, 7.6, 7.5 s | 10 s: **missed** on the disk |
| | | stall, in memory | 15, 16, 19 ms | |
| | | p99 of other services' calls, over that before the move | 7.0 times; 1.8, 1.9, 1.7 | 1.5 times: **missed** |
| | 1 GiB moves between half-busy groups of 7. Each replica has one core | time for the move, on one shared disk; in memory | 9.1\*, 24.8 s; 8.8, 10.0, 8.5 s | 5 s: **missed** |
| | | p99 of other services' calls, likewise | 0.95\*, 2.2 times; 0.87, 0.74, 0.81 | 1.5 times: **missed** in one |
| `four-gigabytes --staged` | the same, copied beforehand | time for the move | 1.3 s. It was committed after 0.73 | 1 s: **missed** |
| `lost-zone` | three of each group's seven replicas are killed, and later cut off, during 200 moves at 125,000 calls/s | longest wait; calls rejected | 507, 661, 582\*, 625 ms; none | 600 ms: **missed** in two |
| | that zone is killed during the moves, and returns at once | longest wait; until its replicas are level | 197, 438 ms; 1.0 to 4.9 s | 3 s: **missed** |
| `peak-faults` | three of seven return during an order, and their group then loses its leader. Each replica has one core. At 90,000 calls/s | longest wait; until they are level | 189, 173, 228 ms, and 447 at 162,000 calls/s; 2.8 to 6.2 s | 500 ms: met; 3 s: **missed** |
| `weak-majority` | a group loses three replicas, and needs a follower that has a tenth of its time, and 7 s to replay | longest wait; that from a second later on | 8.7, 8.2, 7.9 s; 2.2, 2.0, 2.1 s | 2 s: **missed** |
| `lost-leader` | a service of 384 MiB moves, and its new leader is killed | longest wait | 173 ms | 1 s: met |
| `sick-leader` | a leader is throttled while its group gives 100 services away, at 60,000 calls/s | longest wait | 246 to 353\* ms | 600 ms: met |
| `throughput --scale 0.6` | 2,500 services call each other across 4 groups of 7, at 150,000 calls/s | calls rejected; p99 | none; 45, 42, 45, 37, 42, 52 ms | |
| | | CPU for a call, over all replicas | 140, 140, 139, 142, 143, 144 µs | 50 µs: **missed** |
| `throughput` | the same, at [the best rate](own-back-end.md#why-it-is-back) with no refusal and a p99 under 100 ms | calls a second; CPU for each | about 250,000; 93, 93\*, 93 µs | 500,000; 50 µs: **missed** |
| `throughput --scale 1.2` | the same, overloaded with 300,000 calls/s | answered a second | 243,000, 237,000 | 500,000: **missed** |
| | with `modules = 101` | answered a second | 204,000: 85% of that | 80%: met |
| `throughput --scale 1.8` | overloaded with 450,000 calls/s, over twice the best rate | answered a second, from the third | 230,000, 268,000, 258,000 | 95% of the best rate: met |
| | | each of those seconds' p99 | 324 to 721 ms | 300 ms: **missed** |
| `blip` | a whole group is paused for 2 s, at 168,000 calls/s | calls rejected | none, in all three | none: met |
| | | from its end until the p99 is under 100 ms | 3, 3, 2 s | 10 s: met |
| `light` | 8,000 single calls/s on 4 groups of 7 | median wait between groups | 14.0\*, 10.7, 13.4\* ms. The last release had 15.6\*, 10.5, 12.9\* beside it, and 8.5 with a quicker disk | 6 ms: **missed** |
| [`tools/peer`](../docs/peer.md) | 256 callers over plain HTTP, service to service, with 3 cores for the grid | calls a second | 11,900, 14,200, 12,800 | 45,000 on 6 cores: **missed** |
| `tools/peer -kinds` | echoes through the Go client; plain HTTP; gRPC; the TypeScript client, on those cores. [Medians](kinds-of-call.md#at-9620c077) | calls a second, of 32 B | 54,000; 20,000; 8,400; 2,700 | |
| | | of 16 KiB | 5,800; 5,400; 3,500; 1,700 | |
| | | of 1 MiB | 87; 88; 71; 96 | |
| `many-modules` | 300 Go modules on one group of 7, at 3,000 calls/s. All seven are killed and restarted | longest wait | 2.5 s | 3 s: met |
| | | a replica's peak memory, over its modules | 4.5 MiB each | |
| `meridian backup` | 1 GiB from one group of 7, at 30,000 writes/s, to the replicas' disk | the first backup | 217, 198, 203 MiB/s | 200 MiB/s: **missed** in one |
| | | p99 during it, over the 8 or 9 ms before | 1.25, 1.43, 1.55 times | 1.5 times: **missed** in one |
| | | the next, 4 s after it | 6.1\*, 5.7, 5.8 s. It is no faster, as these writes are [scattered over all keys](../docs/backups.md#places) | |
| | the same, to a folder in memory | the first backup | 172, 225, 215 MiB/s | 200 MiB/s: **missed** in one |
| | | p99 during it, over the 9 to 12 ms before | 1.02, 1.11, 1.18 times | 1.5 times: met |
| `BenchmarkUsers` in `e2e` | 100,000 [users](../docs/users.md) call over HTTP with a token each. The grid shares [four busy cores](users-tokens.md#figures) | the rate, over that with one token | 80, 82, 74% | 80%: **missed** in one |
| `BenchmarkEvents` in `e2e` | 10,000 [listeners](../docs/events.md) of one topic, at 20 events/s | an event's p99 | 120, 104, 105 ms | 100 ms: **missed** |
| | | cores of its group of 7; with one listener | 0.34, 0.34, 0.33; 0.23, 0.29, 0.32 | no more: **missed** |
| | | connections that five moves close | none, in all three | none: met |
| **On machines of 4 cores** | | | | |
| `throughput` | 120,000 calls/s for each of 4 groups | calls rejected; p99 | none; 151 ms | that rate: met |
| `light` | as above | median wait between groups | 20.5, 25.2, 38.1 ms | 20 ms: **missed** |
| | with two replicas of seven 80 ms away | the same | 40.7, 29.4, 25.2 ms | a fifth more: met at the median |
| `four-groups` | 500 moves at 125,000 calls/s | calls rejected; until all are done | none; 15.6 s | 10 s: **missed** |
| | | stall; the same with no moves | 220 ms; 146 ms | 25 ms apart: **missed** |
| **On machines of 2 cores** | | | | |
| `full-grid` | 30,000 services on 48 groups of 7, 1.5 million calls/s, and 500 moves at once | calls rejected | none of 165 million | none: met |
| | | p50; p99 | 108 ms; 688 ms | a p99 of 100 ms: **missed** |
| | | until 445; 499 of the moves are done | 10 s; 38 s | 499 in 10 s: **missed** |
| | | the move of 4 GB | 142 s | 60 s: **missed** |
| | | the p99 of the stalls; the same with no moves | 1.8 s; 1.3 s | 50 ms apart: **missed** |
| | | the stall of the service with 20,000 calls/s; of the 4 GB one, until the traffic ended | 1.9 s; 1.6 s. With no moves, 9.5 s; 7.8 s | |
| | with no moves, so that nothing relieves the hot group | calls rejected; p99 | 1.4%; 2.1 s | |
| | 3 million calls/s offered for 20 s, with no moves | answered a second; p99; longest wait | 2.4 million; 6.5 s; 64 s | 3 million: **missed** |
| | 1.5 million calls/s and the moves, while 18 groups and the registry each lose three replicas, before [slow followers were spared](a-weak-majority.md) | longest wait | 37 s | 2 s: **missed** |
| | | calls rejected; moves done | 11.6%; 498 | |
| `eight-groups` | a sixth of that grid and its load, with the whole order. [Single runs](eight-groups.md) | 499 moves; the one of 4 GB | 17 s; 85 s | 10 s; 40 s: **missed** |
| | | the p99 of the stalls; the same with no moves | 476 ms; 528 ms | 50 ms apart: met |
| | while three groups and the registry each lose three replicas | longest wait; calls rejected | 0.8 s, none; 12 s, 22% on crowded hosts | 2 s; none: **missed** in one |
