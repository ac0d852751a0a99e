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
