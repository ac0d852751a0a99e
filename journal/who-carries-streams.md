# Who carries the streams

**The problem.** A leader sends a frame to every peer group, so it batches more the more peers it has: the p50 was
[18 ms at 8 groups and 62 ms at 48](earlier-full-grid.md). Every replica derives the same slices, so followers could send them.

**Options.**

1. *The leader* (`08fe89c`).
2. *All followers, each for a share of the peers* (`c365f82`, since reverted). An entry says who sends its slices, and to which replica.
   What comes in, resends, urgent slices and the registry's stream stay with the leader, so a carrier that fails costs only a resend.
   Calls wait for a carrier, so it must hear of each commit at once, and can't wait for a [transcript](transcripts.md). It passed the
   simulation's stories and 400 seeds.
3. *The scribe alone*, who runs the handlers anyway: that commit with `maxCarriers = 1`. It was only measured.

**Figures.** Each replica had a virtual machine of 3 cores, on which packets are dear. The options took turns, each run on a new grid, and
every run is here, in order. All passed. CPU is in µs a call, summed over the groups; "in all" includes gateways and the registry.

4 groups of 7, with the 50,000 calls/s and 91 moves of [forward-or-return](forward-or-return.md):

| | p50, ms | p99, ms | leaders' CPU | followers' | in all |
|---|---|---|---|---|---|
| **1. leader** | 11.6, 11.8, 13.1, 14.8 | 18, 18, 21, 23 | 34, 35, 38, 41 | 97, 92, 96, 107 | 150, 146, 154, 168 |
| 2. all followers | 15.2, 13.4, 14.7 | 66, 22, 24 | 41, 39, 43 | 130, 124, 129 | 189, 183, 191 |
| 3. scribe | 13.6, 14.1, 15.4 | 21, 21, 33 | 40, 38, 41 | 99, 100, 99 | 158, 158, 158 |

16 groups of 3, with 320,000 calls/s among 6,400 services (skew 0.65, 16 peers each) for 25 s, and no moves:

| | p50, ms | p99, ms | leaders' CPU | followers' | in all |
|---|---|---|---|---|---|
| **1. leader** | 33, 30, 32, 29 | 65, 47, 53, 42 | 31, 31, 32, 33 | 33, 31, 31, 31 | 69, 68, 68, 69 |
| 2. all followers | 28, 26, 28, 27 | 50, 51, 53, 55 | 33, 33, 33, 32 | 47, 46, 47, 47 | 85, 84, 85, 85 |
| 3. scribe | 31, 30, 32 | 54, 49, 163 | 32, 32, 32 | 37, 37, 38 | 74, 74, 75 |

**The choice: the leader.** Carriers never made a leader cheaper, and all of them together cost 22 to 24% more for each call, as every
follower is back to running the handlers. At 4 groups they gain nothing. At 16 they do win the p50, by about 4 ms, but not
the p99, which is what the targets are about.

**Wrong guesses.**

- *That a leader would be relieved.* Its CPU stayed the same or rose. It saves a frame for each peer in each round, but it still receives
  from them all, and now sends each carrier a message for each commit, which used to [travel with the next entry](cost-of-an-entry.md).
  That is reasoned; no profile was taken.
- *That the leader could have the 4 ms for nothing.* Two carriers each have half the peers, and so pause half as long between rounds.
  But a leader with `frameCost` halved gave p50s of 37, 27 and 38 ms, and p99s of 116, 47 and 207. That was not kept.

Followers now [carry both directions](packets-of-a-leader.md) in a large grid.

**Not measured:** 48 groups, or many groups of 7. The pause between rounds is 14 ms there, and six carriers would cut it to under 3, so the
gain in the p50 should be larger. If those waits come to matter more than a quarter of the CPU, try `c365f82` there first.
