# Who is sent an entry at once

**The problem.** With [crews](crews.md) in place the stall was no better. I timed each stage of each entry on the leaders of
`stall.toml`. Applying took 1 ms. But each group made 600 entries a second, so 28 replicas asked one disk for 17,000 flushes a
second, which is near all that it has. Commits took 1.3 to 3.8 ms on average, and up to 82 ms while copies were being written.

Only four of a group's seven flushes are waited for. The other three can be put off and merged.

**Options.** A shared 32-core Xeon, `stall.toml` shortened to 33 s, one run each. They are good for choosing, not for quoting.

| followers sent each entry at once | gap between entries | p50, p99 | worst stall | bystanders | µs a call |
|---|---|---|---|---|---|
| all 6 (`4dcb85c`) | 1.5 × a commit | 15, 45 ms | 133 ms | 2.6× | 159 |
| 4 (`73eb194`) | the same | 17, 38 | 103 | 2.1× | 160 |
| 3 | the same | 21, 40 | 79 | 1.4× | 148 |
| 4 | at least 3 ms | 20, 35 | 62 | 1.0× | 131 |
| 3 | at least 3 ms | 21, 36 | 63 | 1.4× | 127 |

I chose three (`f1776cf`), and was wrong. On a host that was stealing a fifth of the processors it fell apart, and although anything might have,
with three every hiccup of a follower is a hiccup of the commit. So I froze one replica after another for 10 ms, on 12 s of that traffic:

| prompt followers | p50, p99 with hiccups (two runs) | without | `throughput`: p50, p99; µs a call | `hot-group` after the moves: p50, p99 |
|---|---|---|---|---|
| 3 | 14.3, 32; 14.7, 35 ms | 12.9, 24 ms | 16.8, 34 ms; 66 | 12, 21 ms |
| **4** | 12.1, 30; 13.1, 32 | 10.6, 21 | 13.0, 28; 69 | 10, 18 |

**The choice: four**, and the rest every 20 ms. With three entries uncommitted everyone is sent everything, and a follower that lags loses its place at the
next tick. The scribe is never prompt, as it has other work. A busy group also stopped hurrying its followers at each step of a move, which had doubled
its packets at the worst moment.

**The gap, again.** The table says that a wider gap does more than fewer followers. I made it twice the time of a commit, and `hot-group.toml`
got worse: its p50 after the moves went from 14 to 21 ms. On one core a commit is seen late *because* the leader is applying, and a wider gap
lengthens the applying. The gap is now the larger of 1.25 commits and 1.75 times the *quickest* replica's flush: that rises only when the disk is
crowded. Ticking all groups in phase on the wall clock gained 1 to 4 ms at a fixed gap of 3, and was not kept: it needs the fixed gap.

**Waking up.** Every stage, on every leader, had a worst case of 4 to 8 ms in every second. A trace of the kernel's scheduler showed why: two
thirds of all wake-ups went to a busy processor, and 2% of those waited over a millisecond for the end of a neighbour's time slice. A call
wakes some twenty-five threads. Linux lets a thread ask for its share in shorter slices (12 s of `stall.toml`'s traffic, no moves):

| time slice | p50 | p99 | longest |
|---|---|---|---|
| the default, twice | 15.2, 15.2 ms | 28.2, 28.5 ms | 41, 40 ms |
| 100 µs | 14.1 | 24.7 | 33 |
| **500 µs** | 13.1 | 23.6 | 33 |

**Left alone.** On a file system with no journal each flush also writes the log's inode, a third of all requests. The only way round that
which I found relies on what one file system happens to do.
