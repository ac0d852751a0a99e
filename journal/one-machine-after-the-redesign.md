# One machine, after the redesign

14ce5c1 and d62a20c ran in turn, three times each, on a quiet machine of 32 cores. Only `duration` was changed: `throughput` 12 s (at `--scale 0.6`),
`light` 10 s, `hot-group` 30 s, `surge --autopilot` 62 s, `storm` 31 s. `lost-zone` ran whole. d62a20c ran only the first two.

| workload | build | offered | rejected | p50; p99; max, ms | CPU a call, µs | stolen cores, mean | moves done; slowest order, s | longest stall, ms | cooled, s |
|---|---|---|---|---|---|---|---|---|---|
| `throughput` | d62a20c | 1,800,000 | 81,536 | 2081; 7340; 10183 | 214 | 1.87 | | | |
| | | | 0 | 291; 520; 774 | 166 | 0.04 | | | |
| | | | 0 | 216; 340; 418 | 165 | 0.07 | | | |
| | 14ce5c1 | | 0 | 26; 73; 107 | 155 | 0.71 | | | |
| | | | 0 | 20; 53; 85 | 157 | 0.03 | | | |
| | | | 0 | 21; 61; 101 | 156 | 0.10 | | | |
| `light` | d62a20c | 80,000 | 0 | 12.0; 19.7; 30 | 1538 | 0.10 | | | |
| | | | 0 | 11.3; 17.7; 30 | 1530 | 0.01 | | | |
| | | | 0 | 10.8; 17.2; 32 | 1527 | 0.01 | | | |
| | 14ce5c1 | | 0 | 9.3; 15.0; 23 | 1447 | 0.09 | | | |
| | | | 0 | 8.6; 14.6; 27 | 1414 | 0.01 | | | |
| | | | 0 | 8.4; 13.5; 24 | 1402 | 0.02 | | | |
| `hot-group` | 14ce5c1 | 640,000 | 76,376 | 46; 623; 857 | 798 | 0.25 | 40; 1.4 | 638 | 5 |
| | | | 75,312 | 39; 643; 835 | 779 | 0.01 | 40; 1.8 | 498 | 7 |
| | | | 70,440 | 35; 647; 772 | 768 | 0.01 | 40; 1.7 | 608 | 4 |
| `surge` | 14ce5c1 | 244,400 | 24,928 | 24; 231; 866 | 2580 | 0.01 | 97; 24.0 | 429 | no |
| | | | 23,336 | 19; 246; 639 | 2448 | 0.01 | 2; 37.7 | 240 | no |
| | | | 24,736 | 25; 202; 770 | 2517 | 0.01 | 77; 17.9 | 500 | no |
| `storm` | 14ce5c1 | 1,488,000 | 70,392 | 36; 3654; 4875 | 526 | 0.26 | 500; 7.3 | 4875 | 8 |
| | | | 58,044 | 56; 3473; 4851 | 520 | 0.90 | 500; 11.6 | 4851 | no |
| | | | 33,061 | 64; 3178; 4431 | 507 | 1.17 | 500; 12.6 | 4431 | no |
| `lost-zone` | 14ce5c1 | 5,624,992 | no report | | | | 400 | | |
| | | | 188,832 | 44; 1036; 2313 | 185 | 0.16 | 400; 2.4 | 1034 | 1 |
| | | | 277,248 | 40; 762; 1189 | 184 | 0.17 | 400; 2.1 | 972 | 1 |

The first run of `lost-zone` has no verdict: the series' time limit ended it after 61 s, while it read the values back. The others took 62 and 65 s.
Every other run passed, finished all its moves, and answered every call that it didn't reject.

In `surge` the first move in the report was ordered 0.7 to 0.8 s after the surge, yet the group had not cooled when the traffic ended, 12 s after it.
A run so short can't show a `cooled_s` above 7. Why the orders took so long, and why their moves numbered from 2 to 97, was not looked into.

`throughput` cost more for a call here than [at 200,000 calls/s on an earlier build](who-executes.md), where it took 129 to 136 µs. The best rate was not searched for.
