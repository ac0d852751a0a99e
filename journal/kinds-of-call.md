# Kinds of call

**The problem.** The benchmark's calls are small, write one value, and come through the Go client. Other kinds had not been timed on a real grid. `go run ./tools/peer -kinds . -seed 4711` does so, and checks every reply.

One run of 1.5 s each at 5918d486, on a quiet machine, with a seed that had not been used before. Two groups of three and a gateway share six cores and one disk. There are 256 callers, or as many as hold 8 MiB. The CPU is that of all
the grid's processes. The column for HTTP has the [plain loop](plain-http.md), which was not kept: without it a call costs 30 to 45 µs more.

| an echo of | Go client: calls/s | µs a call | HTTP: calls/s | µs | gRPC: calls/s | µs |
|---|---|---|---|---|---|---|
| 32 B | 66,536 | 63 | 27,972 | 170 | 16,163 | 310 |
| 1 KiB | 44,742 | 96 | 27,973 | 176 | 14,607 | 347 |
| 16 KiB | 6,295 | 889 | 5,933 | 948 | 5,363 | 1,056 |
| 128 KiB | 826 | 6,863 | 709 | 8,008 | 668 | 8,485 |
| 1 MiB | 115 | 49,012 | 119 | 47,472 | 103 | 54,156 |

| Go client, one group | 16 MiB of 128 B values: calls/s | µs a call | 768 MiB of 1 KiB values: calls/s | µs |
|---|---|---|---|---|
| read one | 67,225 | 44 | 22,460 | 170 |
| write one | 70,654 | 40 | 40,623 | 116 |
| scan 100 | 3,443 | 1,403 | 979 | 4,922 |

A call that is answered from a timer ran at 35,631 a second, for 135 µs. The large state exceeds the cache of 512 MiB, but not the machine's page cache.

**The gaps, the worst first.** [a-calls-targets](a-calls-targets.md#kinds-of-call) has later figures, and what was mended.

- **A scan costs 4.7 µs for each key on each replica,** a third of a whole call that reads one. In a profile, 40% of that was the guest's code, and 27% the store, which seeks again for every key.
  A host call that returns several entries would remove most of both.
- **A byte that is echoed costs 47 ns,** or 16 on each replica. The profile is flat: copies are 22%, page faults 11%, checkpoints 11%, the collector 10% and AES 8%. The reply is saved on every replica for resends, and reaches the disk
  if no later call has acknowledged it by the checkpoint. No single copy had more than 2%, so pooled frames would gain little.
- **gRPC adds about 250 µs to a small call.** It was not profiled here: see [gateway-cost](gateway-cost.md).

## At 9620c077

Three runs of 1.5 s, with new seeds. The grid had 3 cores of a busy machine, and the generator one. Each cell has the calls a second, and the median of the grid's CPU time for a call.

| an echo of | 32 B | 16 KiB | 1 MiB |
|---|---|---|---|
| Go client | 60,658, 54,143, 50,904; 46 µs | 5,600, 5,818, 5,988; 498 µs | 87, 83, 88; 33 ms |
| HTTP | 20,372, 19,389, 21,318; 133 µs | 5,385, 5,397, 5,427; 537 µs | 88, 78, 91; 34 ms |
| gRPC | 8,376, 8,075, 11,173; 329 µs | 3,764, 3,467, 3,523; 816 µs | 85, 71, 63; 41 ms |
| [TypeScript](the-typescript-client.md), which was the worst gap | 2,663, 3,382, 2,615; 718 µs | 1,867, 1,586, 1,687; 1,220 µs | 96, 87, 98; 31 ms |

The TypeScript client doesn't fill the grid, whose time then goes to small entries. A profile of the largest body is as flat as before: copies are 25%, checkpoints 13% and page faults 11%, and no single copy has 2%.
