# Pacing entries

**The problem.** The [gap](cost-of-an-entry.md) between entries was the largest of three estimates, with factors of 5/4, 7/4 and 3/2. Two were times of a commit, so a round trip of 20 ms made the gap
25 ms, though nothing was crowded. And only four entries could be uncommitted, however long the wire.

**The design** is in `replica/pacing`. The gap is the median of a commit's time *beyond the round trip*, or more if the state machine is busy. Entries that can only be on the wire don't count
as uncommitted. Distant followers are the first to get their entries in batches, and election timers grow by the round trips that they span.

In the simulation a client's call takes 5.1 ms at the median, 5.1 with two replicas of seven 80 ms away, and 4.9 with two that are slow to apply.

## Latency

`light`, for 3 s, on a quiet machine of 32 cores. Each figure is one run. Distance was made by delaying each frame in the sender.

| | between groups: median, ms | a client's call |
|---|---|---|
| transcripts, two rounds, the old gap | 13.4, 14.0, 11.8 | 5.2, 5.4, 4.5 |
| all replicas run, this pacer, two rounds | 11.6 | 4.6 |
| that, and [one round](one-round.md) | 13.3 (while the host took CPU time), 9.7, 9.5 | 5.3, 3.9, 3.8 |
| the same an hour later, with the square of the busy share | 10.2, 9.7, 9.0 | 4.1, 4.0, 3.6 |
| that, with the disks in memory | 5.8 | 2.6 |
| that, on disk, with a round trip of 2 ms | 20.2 | 8.2 |
| that, and two replicas of seven 80 ms away | 19.5 | 7.9 |

**The target of 6 ms is missed, and the disk is the difference.** A call crosses three entries. For each it waits half a gap of 1.5 ms, and a commit of 1.5 ms, of which the flush on the one shared disk takes 0.9.

These made no difference beyond the noise, or did harm: a least gap of 1 ms (10.1) or 0.2 ms (9.8); sending every entry to all followers at once (9.3, with a worse p99); doing that later when answers lag (8.8 and 9.7); and
no gap at all (10.6, for 75% more CPU).

## CPU

`throughput` at 140,000 calls/s for 5 s, on the same machine, before the host's path was shortened.

| | µs a call | p99, ms |
|---|---|---|
| transcripts | 187, 174, 172 | 905, 212, 186 |
| all replicas run; the gap ignores how busy the group is | 207 | 2,310 |
| 8 ms times the busy share | 206, 211, 194 | 1,786, 2,228, 815 |
| 20 ms times it | 174 | 119 |

So running everything seven times cost about 15%, and longer entries won that back. The square keeps the 20 ms away from `light`, whose leaders are busy a quarter of the time.

With the shorter path, 250,000 calls/s were offered, and 176,000 answered at 141 µs. With a `BusyGap` of 40 ms it was 193,000 at 128, and with almost no spreading over cores 185,000 at 124.
Spreading only above 3 ms gave 101,000, which is not explained. These are single runs, and no default was changed for them.

One group with 4 cores for each replica answered 142,500 of 150,000 calls/s at 91 µs, and 132,000 of 225,000. At 125,000 it refused none, though its leader was paused. The longest wait was then 1.5 s.
On a smaller grid such a pause stopped the group for 0.32 s, and the rest of the longest wait was a busy service's backlog.

**What is left.** Running entries is about four fifths of the replicas' CPU when entries are long, so 50 µs needs a call to run in about 5. And a saturated group doesn't get its long entries: `Host.DefaultWork` ends each after about 3 ms,
the rest is a backlog, and a backlog gets no gap. Its leader then runs up to 15 entries, or 45 ms, ahead of the majority's hashes. A larger budget with a smaller `MaxUnverified` has not been tried.
