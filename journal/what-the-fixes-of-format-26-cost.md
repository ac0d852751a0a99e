# What the fixes of format 26 cost

`throughput` at `--scale 0.6`, for 8 s, with seed 9101, on one otherwise idle machine of 32 cores.
The builds a3ed2929 and e0c8711e ran alternately, three times each. Every run passed, and no call was rejected.

| | a3ed2929 | e0c8711e |
|---|---|---|
| CPU a call, µs | 147.0, 146.0, 142.5 | 153.4, 152.4, 152.9 |
| wait at p50, ms | 20.6, 20.0, 18.3 | 26.8, 30.7, 23.6 |
| wait at p99, ms | 68.6, 44.5, 46.3 | 71.2, 58.6, 57.3 |

By the medians, a call takes 5% more CPU, and waits a third longer. Which fix costs what was not traced, and nothing was tuned.
`hot-group` and `storm` were not measured.
