# A call's targets, one by one

The redesign of the call path had five parts, and all are built: [verification with slack](who-executes.md), [one round](one-round.md), [a short hot path](short-hot-path.md), [admission by delay](admission-by-delay.md) and [pacing](pacing-entries.md).
Three details differ from the plan. The models of caches were [made cheap](cheaper-metering.md) in place of two tiers of metering. The two designs of verification were compared on one machine and in the simulation, not on separate machines.
And the pause for a frame is [a constant again](packets-of-a-leader.md), since a process can't measure most of a packet's cost. Admission closed [P165](bugs/P165-a-great-flood-is-admitted-at-first.md). [the-last-check](the-last-check.md) has the simulation and the check from outside.

## The targets

| | target | latest figures | commit | |
|---|---|---|---|---|
| `throughput` on 32 cores, with no refusal and a p99 under 100 ms | 500,000 calls/s at 50 µs | about 200,000 at 112 to 114 µs | 5f4ca485 | **missed**: [why](#a-calls-cpu-time) |
| `light` there, the median between groups | 6 ms | 8.3, 8.6, 8.8 | 5f4ca485 | **missed**: [why](#the-wait-in-light) |
| twice the best rate: each second's p99, from the third | 300 ms | 324 to 721 | 5f4ca485 | **missed**: [why](#overload-a-pause-and-a-lost-leader) |
| its goodput | 95% of the best | 230,000, 268,000 and 258,000 a second | 5f4ca485 | met. The first is 92% of the most that was carried with none refused |
| other groups' callers | none refused | none, in three runs | 5f4ca485 | met |
| `blip` at 80% of the best rate | no refusal, calm in 10 s | none; calm 3, 3 and 2 s after the pause | 5f4ca485 | met |
| a lost leader at peak traffic | under 1 s | the longest wait was 0.36, 0.33 and 0.30 s | 5f4ca485 | met. A starved run of a6524238 had 4.8 s |
| plain HTTP, service to service | 45,000 calls/s | 24,900, 29,500, 26,000 | e92b0f5e | **missed**: [why](#plain-http) |
| a group on machines of 4 cores | 120,000 calls/s | none refused; p99 151 ms. [One run](where-time-goes-on-separate-machines.md#the-fourth-question) | 474f16e9 | met |
| `light` there, with a round trip of 2 ms | 20 ms | 20.5, 25.2, 38.1 ms, [rising with the CPU time denied](where-time-goes-on-separate-machines.md#the-fifth-question). 0b5281fd had 18.6 | 2e4c6c6a | **missed** |
| that, with two replicas of seven 80 ms away | within a fifth | 40.7, 29.4, 25.2 ms | 2e4c6c6a | met at the median, by less than the noise |
| a replica's memory, apart from modules | 1 GiB | 874 and 940 MiB at most, in two runs of [the full grid](the-full-grid.md#the-fifth-question). Under 300 in every run of `bench` below | 7e114c03 | met by these workloads. [The worst known mix](../docs/overload.md) takes 1.41 GiB |

**The method.** Each series had a virtual machine of 32 cores that ran nothing else. `throughput` was cut to 7 s and `light` to 6, with the new seeds 91101 to 91103. Every answer was checked, and was right.
A star marks a run in which the machine was denied over a core on average. "e92b0f5e" is that commit and its parent on top of cbd3f0eb, before they were rebased.

## A call's CPU time

At a6524238, one run for each figure. The row of 200,000 is from the runs that lose a leader, and its p99 is each second's, without those of the fault. Its own run was starved: it refused a quarter of the calls.

| offered, calls/s | refused | p50; p99, ms | µs a call | the nodes' cores |
|---|---|---|---|---|
| 150,000 ([575bd942](the-last-comparison.md)) | none | 14; 29 to 35 | 146 | 22 |
| 200,000 | none | 27, 22; 29 to 83 | 115, 114 | 23 |
| 225,000 | none | 38; 154 | 105 | 23 |
| 250,000 | none | 74; 213 | 99 | 25 |
| 450,000 | 44%, 40% | 187, 234; 647, 565 | 102, 99 | 26 |

So "146 µs" is not what a call costs at the best rate. A grid that has room spends it on more entries, and so on shorter waits.

`perf` sampled two groups of 3 on two busy cores, at 25,000 calls/s and 64 µs a call. Each sample went to the innermost part on its stack. The table multiplies the replicas' parts by 7/3.
The sum agrees with the 146 µs above, but **the parts are estimates**: no grid of 28 replicas was profiled on this build. [An older profile](distance-to-the-roofline.md) of one, at a higher rate on another processor, gave the guest more and the entries less.
The roofline was 24 µs for four replicas that execute, and is 31.5 for seven.

| | µs | roofline |
|---|---|---|
| the guest's code 17; entering it, its imports and its reset 12.5 | 30 | 17.5 |
| turns 13; routing and streams 8.5; the store 6.5; asking for memory ahead 6.5; records 5.5; the executor 4.5; timing 4.5 | 49 | 7 |
| mostly for each entry: the scheduler and waking threads 16; sockets and TLS 13; the log 10.5; Raft and the replica 8.5 | 48 | 7 |
| allocating and collecting 11; checkpoints 4.5; gateways 2.5; the rest 1 | 19 | 0 |

- **The guest is within a factor of two.** Scanning its marks is 12% of `BenchmarkHandlers`, and the loop that skips zeros is nearly half of that. A cleverer scan would save about 0.5 µs of a call, and was not built.
- **The host is seven times its assumed 1 µs.** In `BenchmarkThroughput` only prefetching and `memmove` are above 2.1%, with 6.5% each. Both wait for memory.
- **An entry costs about 4.6 ms over all nodes** in `light`: 11 cores for some 2,400 a second, as estimated from their gap. Longer entries are probably most of the way from 146 µs to 99.

500,000 calls/s on the 26 cores that the nodes get means 52 µs. The first two rows alone are 79, so no pacing gets there. It needs fewer replicas to execute *and* half the host.

### Spreading

One grid ran `throughput --scale 0.7`, and each setting had 2 s in turn (`experiment/call-switches`). Three runs.

| | the nodes' cores | p50, ms |
|---|---|---|
| as it was | 22.3, 22.4, 22.3 | 17 to 21 |
| **a round on two threads, not four** | 20.7, 21.1, 21.2 | 17, 17, 18 |
| on one | 17.2, 17.1, 16.9 | 37, 38, 38 |
| on one, and each replica held to one CPU | 16.8, 17.1, 16.5 | 36, 30, 28 |
| spreading only 1.5 ms of work, not 0.4 | 21.2, 21.4, 21.4 | 18, 18, 18 |
| two of Go's processors | 20.5, 20.9, 20.5 | 17, 18, 17 |
| four replicas held to each four CPUs | 20.4, 20.9, 20.0 | 17, 20, 20 |
| huge pages for the heap | 22.1, 22.1, 22.3 | 16, 17, 15 in the end. While they were made, up to 52 |

Two threads gain 6% and cost no wait. So [the rule](spreading.md) that gave up all helpers at once, when others took three quarters of the CPUs, now gives up one for each quarter. A replica that can't keep up still takes all four while a CPU is idle.
One thread would save 23%, partly because a busier lane gets longer gaps, but it doubles the wait.

Four more settings used 23 cores and had longer waits: a `BusyGap` of 40 ms, one of 10 ms on one thread, no pause in the router, and a shorter gap. The order was the same in each run, and checkpoints probably fell in their turns, so they show nothing.

## The wait in `light`

The means of about 110 calls between groups, in one unstarved run each. The roofline is 2.2 ms for 12 hops and 3 flushes, or 3.3 on a shared disk.

| ms | a6524238 | e92b0f5e | why |
|---|---|---|---|
| waiting for three entries | 2.8 | 2.4 | half a gap each, and the gap is a commit's time. The roofline has none |
| three flushes | 2.3 | 2.1 | 28 replicas send one disk 40,000 to 50,000 requests a second |
| three appends and acknowledgements | 1.8 | 1.8 | 0.3 ms for each hop, which wakes idle threads |
| applying | 0.6 | 0.5 | a few calls on cold caches |
| between the groups | 0.4 | 0.5 | two hops |
| generator, client and gateway, and what is not explained | 1.5 | 0.9 | four hops, and formerly the router's pause |
| **all** | **9.4** | **8.2** | |

In a profile of two groups of 3 at such a load, the scheduler had 21% of the CPU time, sockets and TLS 16%, the log 13%, Raft and the replica 11%, and the guest 2%.

Settings took turns as above. Each figure is one second's median, in ms, and semicolons divide the runs.

| | | mean | cores |
|---|---|---|---|
| as it was | 10.2, 9.2, 9.2; 8.2, 8.8, 7.9; 9.0, 9.7, 8.3 | 8.9 | 10.9 |
| **the router never pauses** | 9.3, 7.9; 7.6, 7.8; 8.4, 8.4 | 8.2 | 11.2 |
| a gap of two thirds of a commit | 9.3; 7.6; 8.4 | 8.4 | 11.7 |
| both | 9.0, 7.7; 7.7, 7.6; 8.3, 7.5 | 8.0 | 11.7 |
| no pause, and half a commit | 8.6; 7.8; 8.1 | 8.2 | 12.8 |
| no spare file of the log is being filled with zeros | 9.2; 8.6; 9.5 | 9.1 | 11.1 |
| huge pages, once they were made | 8.4; 8.0; 8.0 | 8.1 | 11.0 |
| two of Go's processors | 8.2; 9.0; 8.3 | 8.5 | 10.1 |
| four replicas held to each four CPUs | 8.3; 8.0; 8.2 | 8.2 | 10.9 |
| one processor, and each replica held to one CPU | 7.2; 6.7; 6.7 | 6.9 | 8.8 |

**The router's pause** was [added for leaders with many packets](packets-of-a-leader.md), in the belief that it costs no wait, since a leader takes calls only once in each entry. But the answer that ends the pause comes just after the next entry was made.
It now stays off for a group whose entries come under 4 ms apart and answer at most 8 calls each (`router/frames.go`). A group with 47 peers, or a busy one, is paced as before.

**The last row is the largest gain that is left:** 2 ms and a fifth of the CPU time go to passing work between threads and CPUs. It is no default, since it holds a group to one core.
A replica could take one processor while its load is light. But a long handler would then stop its heartbeats, and the background threads' rules depend on the number of processors. Nor was it measured without the pinning. It was not built.

**Wrong guesses:** that filling the log's spare files delays flushes, and that the program's code lacked huge pages. The kernel had given it those already.

### Before and after

cbd3f0eb without the change to scans, and e92b0f5e, in turn. The host starved many of these runs.

| | before | after |
|---|---|---|
| `light`: median between groups, ms | 31.4\*, 10.5, 15.6\* | 11.5\*, 23.9\*, 8.4 |
| 150,000 calls/s: µs a call | 168\*, 147, 146 | 140\*, 142, 137 |
| p99, ms | 1,262\* with 25% refused, 57, 131 | 469\*, 44, 31 |
| 250,000 calls/s: µs a call | 109\*, 105, 99 | 147\*, 99, 98 |
| p99, ms | 881\* with 13% refused, 438, 299 | 2,818\* with 48% refused, 514, 189 |
| plain HTTP, service to service: calls/s | 27,319, 19,799, 23,906 | 24,948, 29,473, 26,049 |
| `BenchmarkWalk`: ns for each key | 1,275, 1,308, 1,203 | 821, 663, 872 |

`light` ran again on a machine that was not starved: **10.2, 9.7 and 9.9 ms at a6524238, against 8.3, 8.6 and 8.8 at 5f4ca485,** which has other changes too. A client's call went from 4.5 to 3.5 ms.

## Overload, a pause and a lost leader

Twice the best rate is `throughput --scale 1.8`, or 450,000 calls/s, which is a little more than twice. `blip` had 168,000, and its pause at 3 s. The leader of group 0 was killed for good at 200,000.
The last five rows are `hot-group` for 10 s with no moves, its other services on groups 1 to 3, and from the fourth second 28,000 calls/s for group 0, which carries 11,000.

| | a6524238 | 5f4ca485, on another machine |
|---|---|---|
| twice the best: each second's p99 from the third, ms | 112, 606, 778, 467, 360\*; 360, 614, 293, 283, 297; 348, 362, 344, 557, 537 | 590, 672, 358, 373, 422; 537, 516, 651, 352, 324; 514, 532, 721, 334, 360 |
| answered in those seconds, 1,000/s | 148\*; 258; 277 | 230; 268; 258 |
| `blip`: refused | none | none |
| from its end until each second's p99 is under 100 ms, s | 6\*; 3; 2 | 3; 3; 2 |
| a lost leader: longest wait, ms | 4,825\*; 323; 267 | 363; 332; 303 |
| one overloaded group: its callers' p99 in the first second, ms | 684; 745 | 995; 856; 983 |
| from the third second | 139 to 167; 134 to 180 | 130 to 178; 117 to 184; 114 to 152 |
| their calls that were answered | 80,152; 75,864 | 63,544; 67,384; 71,440 |
| other groups' callers: refused, of 80,000 | 0; 8 | 0; 0; 0 |
| their p99, ms | 17; 17 | 16; 12; 13 |

**The overloaded group answered 14% fewer calls in the later build.** The two did not run side by side, and the cause was not looked for. [A later comparison](the-last-comparison.md#what-got-worse) also found a loss.

One overloaded group meets the 300 ms. A whole machine that is overloaded doesn't: at its top rate the p99 is 189 to 514 ms with no call refused, so admission has nothing to spare.
It would have to hold the grid near 225,000 calls/s, and give up a tenth or more of that goodput. Those waits were not divided by stage.

## Plain HTTP

256 callers each wait for their answer, so 45,000 calls/s means a mean wait of 5.7 ms for three entries. The median is 8.5 to 10 ms, about that of `light`. And the system's six cores allow 133 µs a call, where it takes 159 to 189.
The Go client, with 2,048 calls in flight, gets 71,000 to 84,000 at 53 to 66 µs.

In a profile of a small echo on one core, `net/http` and its system calls had 37% of the time, our gateway and router 16%, the replicas and their links 35%, and the runtime 12%.
So the rest of the distance is the standard server and small entries. [A loop of our own](plain-http.md) gained at most a fifth.

## Kinds of call

`go run ./tools/peer -kinds . -seed 91101 -duration 700ms`, once, at a6524238. [kinds-of-call](kinds-of-call.md) has the setting, and an earlier build's figures. Runs so short differ by a third.

| an echo of | Go client: calls/s; µs a call | HTTP | gRPC |
|---|---|---|---|
| 32 B | 66,718; 60 | 38,452; 129 | 20,221; 236 |
| 1 KiB | 50,909; 83 | 25,271; 199 | 11,263; 435 |
| 16 KiB | 9,765; 526 | 8,601; 639 | 5,925; 909 |
| 128 KiB | 1,199; 4,381 | 1,269; 4,376 | 759; 7,011 |
| 1 MiB | 107; 52,133 | 96; 57,910 | 119; 47,470 |

| Go client | 16 MiB of state | 768 MiB, more than the cache |
|---|---|---|
| read one | 65,376; 50 | 19,177; 218 |
| write one | 62,061; 40 | 39,145; 107 |
| scan 100 | 3,224; 1,465 | 907; 5,228 |
| answered from a timer | 29,772; 161 | |

- **Scans** were the worst gap. For each key the store made an iterator over the changed keys, and searched from the root. It now keeps one, and begins where it last ended. That takes over a third off `BenchmarkWalk`, above.
  That search was a tenth of such a call's profile. The whole call was not timed again. A host call that returns several keys is still the real cure, and changes the ABI.
- **Large bodies** cost 33 to 50 ns a byte. At 128 KiB copies were 12% of the profile, checkpoints 9% and AES 7%. That run had one core for the whole grid, and ended when a call was refused as overload.
- **gRPC** spends 32% of the grid's time in Go's HTTP/2 and Connect, and 19% in the runtime, partly to grow a new stack for each request. Our gateway and router have 9%.
- **A read of a large state** spends 28% in Pebble's look-up. Compactions, probably left from loading, took 15%.

## The guests' code

None of 2,000,000 generated calculations differed with [the newest layout](cold-modules.md), from seed 0, on amd64. Nor did any of 50,000 more without BMI1. arm64, whose code is not laid out anew, was not run again.
One process with five workers took 17 ms of CPU time for each, on a busy machine. Separate processes with `GOMAXPROCS=1 GOGC=1500`, each with its own `-first`, took 5.

## Not measured

- The best rate, more finely than in steps of 25,000 calls/s, or for longer than 8 s.
- Kinds of call on groups of 7, on separate machines, or with a state larger than the machine's page cache.
- A replica's memory with a full cache, since 7e114c03.
