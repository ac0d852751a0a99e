# What the fixes of format 26 cost

The builds ran alternately, three times each, on one machine of 32 cores that ran nothing else. Every run passed its checks.
Which fix costs what was not traced, and nothing was tuned.

| `throughput`, at `--scale 0.6` for 8 s, seed 9303 | a3ed2929 | b1d9672e |
|---|---|---|
| CPU a call, µs | 143.4, 140.8, 138.9 | 150.5, 149.6, 150.1 |
| wait at p50, ms | 17.9, 18.3, 20.0 | 20.1, 24.3, 22.5 |
| wait at p99, ms | 57.9, 39.2, 50.2 | 34.8, 49.9, 41.0 |

By the medians, a call takes 7% more CPU, and waits a quarter longer. At e0c8711e, with seed 9101, that was 5% and a third.

| the same, seed 9401 | a3ed2929 | 7ef3217d |
|---|---|---|
| CPU a call, µs | 140.4, 138.5, 139.1 | 148.5, 148.2, 149.1 |
| wait at p50, ms | 31.6, 22.5, 17.5 | 29.8, 28.0, 20.9 |
| wait at p99, ms | 106, 49.2, 38.7 | 81.4, 50.4, 38.1 |

| the same, seed 9501 | a3ed2929 | f27dbb35 |
|---|---|---|
| CPU a call, µs | 140.8, 134.5, 138.6 | 146.7, 142.3, 149.8 |
| wait at p50, ms | 28.5, 34.8, 17.0 | 32.0, 39.4, 28.3 |
| wait at p99, ms | 76.3, 82.9, 36.9 | 71.7, 129, 59.4 |

| `hot-group`, seed 9301 | a3ed2929 | 37e82d13 |
|---|---|---|
| CPU a call, µs | 747.4, 736.1, 719.4 | 752.0, 743.7, 742.1 |
| until all moves are done, s | 1.9, 1.3, 1.2 | 1.3, 1.4, 1.2 |
| until the group is cooled, s | 2, 1, 1 | 2, 2, 2 |
| longest stall, ms | 483, 354, 353 | 381, 447, 411 |
| calls rejected, of 1,480,000 | 65,936, 65,336, 58,960 | 67,784, 62,760, 65,688 |

| `hot-group`, seed 9402 | a3ed2929 | 20320e34 |
|---|---|---|
| CPU a call, µs | 739.0, 721.3, 728.2 | 727.9, 729.6, 742.6 |
| until all moves are done, s | 1.7, 1.0, 1.0 | 0.9, 1.0, 0.9 |
| longest stall, ms | 784, 335, 399 | 365, 287, 332 |
| calls rejected, of 1,480,000 | 66,104, 59,048, 62,080 | 60,000, 58,424, 61,480 |

| `storm`, seed 9302 | a3ed2929 | b1d9672e |
|---|---|---|
| CPU a call, µs | 436.8\*, 455.7\*, 432.2 | 437.5\*, 492.7, 495.3 |
| until all moves are done, s | 21.7\*, 15.6\*, 7.5 | 24.6\*, 9.9, 10.5 |
| wait at p99, ms | 2,400\*, 1,100\*, 434 | 1,000\*, 582, 492 |
| longest stall, s | 5.1\*, 2.5\*, 1.7 | 2.2\*, 1.9, 1.6 |
| calls rejected, of 3,600,000 | 84,154\*, 0\*, 0 | 0\*, 0, 0 |

\* The machine is virtual, and in these runs its processors waited for their host for 179 to 533 s in all. In the others that was under 5 s.
By those others, a call takes 14% more CPU, and the moves a third longer. That rests on one run of a3ed2929.

| `storm`, seed 9502 | a3ed2929 | f27dbb35 |
|---|---|---|
| CPU a call, µs | 482.2, 452.0, 441.0 | 494.5, 493.7, 478.5 |
| the slowest order, s | 9.3, 5.4, 5.2 | 8.2, 5.6, 8.3 |
| wait at p99, ms | 2,000, 510, 383 | 967, 498, 1,000 |
| longest stall, s | 4.5, 1.8, 1.2 | 2.3, 1.5, 2.0 |
| calls rejected, of 3,600,000 | 56,051, 0, 0 | 0, 0, 0 |

By the medians, a call takes 9% more CPU. The processors waited for their host for 4 to 98 s in each run.
