# Giving Restate a fair run

A comparison with a badly configured peer is worthless, so we looked for Restate's best before quoting it.
These are single runs of 3 s on 6 cores of a machine that other tests kept at a load of 30 to 240. Calls a second
swung by a factor of two between like runs, so we chose by CPU for each call. Good for choosing, not for quoting.

| settings, with 8 s of warm-up | counter, µs a call | service to service |
|---|---|---|
| defaults: 24 partitions; 3 SDK processes | 4,030 | 10,856 |
| 3 partitions | 3,361 | 6,192 |
| and no journal retention | 3,607 | 6,944 |
| and no compression, statistics or metrics | 3,312 | 5,977 |
| and 2 runtime threads a node | 2,369 | 5,313 |
| and larger batches and read-ahead (A) | 2,276 | 5,383 |
| A, 1 partition | 2,284 | 4,118 |
| A, 6 partitions | 2,689 | 8,989 |
| A, 1 SDK process | 1,645 | 4,097 |
| A, 2 SDK processes (B) | 1,786 | 4,447 |
| A, experimental virtual queues | 1,781 | 5,844 |
| B, a larger young generation in Node | 2,161 | 5,657 |
| B, 30 s of warm-up | 1,743 | 4,906 |

| with 15 s of warm-up, and 32 streams a connection | | |
|---|---|---|
| B | 2,192 | 5,163 |
| B, 3 SDK processes | 2,534 | 5,216 |
| B, 6 partitions | 2,495 | 5,077 |
| B, 768 callers | 1,847 | 4,142 |
| **B, with the default 6 threads: chosen** | 2,092 | 5,037 |

Fewer threads looked like a clear gain, and then did not repeat, so the default stays. One partition or one SDK process
is cheap for each call, but we expect either to cap the rate on an idle machine; that is reasoned, not measured.
Differences under a quarter are within the noise. The hot key stayed under 200 calls/s with every setting.

The pause of a move depends on timers:

| settings | longest wait in each move, ms |
|---|---|
| default timers, two runs | 1,874, 1,904; 3,212, 125, 250, 666 |
| quick retries in the log and the ingress | 1,779, 119, 1,804, 1,861 |
| **and a controller's heartbeat of 100 ms, with status in every gossip message: chosen** | 508, 81, 477, 78 |

We had guessed that the 2 s between attempts to seal the log was the pause. Shortening it and the other retries did not help.

## What went wrong

- With `disable-telemetry` set, each server still tried to ask GitHub for the latest release. Its source shows no switch
  for that. Hence the network namespace, which also frees the run from choosing ports.
- `restatectl provision` exited with 0 when the node was not yet up, and the cluster then waited for ever. The tool
  now reads what it says.

## The figures of format 27

`go run ./tools/peer -cores 4 -generator-cores 1` at 9620c077, on a Xeon whose other cores and whose disk were busy. A build ran on the same cores during Meridian's first run, which gave most of its lowest figures.
[The last series](earlier-figures.md#against-a-peer) had twice the cores. Since then Restate's CPU time for a counter's call has gone from 1,855 to 2,471 µs with no change, and Meridian's from 87 to 132, or through the Go client from 17 to 39. All three replicas now run each call.

| work | system | callers | calls/s | p50 ms | p99 ms | CPU µs a call | cores busy | generator's |
|---|---|---|---|---|---|---|---|---|
| counter, 1,000 keys | Restate | 256 | 1,207 (1,165 to 1,334) | 193 | 505 (450 to 533) | 2,471 (2,190 to 2,515) | 2.9 | 0.1 |
| counter, 1,000 keys | Meridian | 256 | 21,199 (17,410 to 21,983) | 12 | 24 (23 to 33) | 132 (128 to 145) | 2.8 | 0.6 |
| counter, 1,000 keys | Meridian, pipelined Go client | 2,048 | 63,782 (40,190 to 78,935) | 31 | 68 (48 to 100) | 39 (33 to 48) | 2.5 | 0.8 |
| one hot key | Restate | 256 | 224 (173 to 268) | 1,092 | 1,223 (1,053 to 1,814) | 7,470 (6,596 to 8,632) | 1.7 | 0.0 |
| one hot key | Meridian | 256 | 23,699 (15,264 to 31,082) | 10 | 23 (18 to 35) | 104 (87 to 106) | 2.5 | 0.6 |
| one hot key | Meridian, pipelined Go client | 2,048 | 77,066 (53,380 to 92,863) | 26 | 52 (43 to 76) | 27 (25 to 28) | 2.1 | 0.9 |
| service to service | Restate | 256 | 485 (454 to 632) | 466 | 868 (618 to 1,075) | 6,044 (4,565 to 6,444) | 2.9 | 0.0 |
| service to service | Meridian | 256 | 12,828 (11,921 to 14,162) | 19 | 37 (32 to 48) | 206 (191 to 207) | 2.6 | 0.4 |
| service to service | Meridian, pipelined Go client | 2,048 | 39,156 (28,559 to 39,525) | 52 | 80 (77 to 142) | 70 (68 to 75) | 2.7 | 0.5 |
| counter, one caller | Restate | 1 | 173 (117 to 182) | 5.4 | 10 (9.8 to 16) | 8,127 (7,486 to 10,142) | 1.4 | 0.0 |
| counter, one caller | Meridian | 1 | 1,137 (710 to 1,200) | 0.8 | 3.4 (1.6 to 6.0) | 1,316 (1,152 to 1,319) | 1.4 | 0.1 |

| system | moves | longest wait across a move, ms | with no move, ms | from order to end, ms | calls resent |
|---|---|---|---|---|---|
| Restate | 6 | 247 (103 to 531) | 52 (51 to 60) | 1,934 (1,398 to 2,963) | 0 |
| Meridian | 6 | 5.2 (3.9 to 7.8) | 4.4 (4.0 to 29) | 84 (80 to 195) | 0 |
