# Running a handler on two replicas, not seven

**The problem.** A cross-group call ran 14 handlers. In a follower's profile at 150,000 calls/s, applying entries was 85% of its
CPU, and two thirds of that was guest code, the reset of its memory, and the reads that its writes need. With `work = "55us"` the
same 55 µs were spent seven times. On one machine that also takes cores from the leaders, who set the waits.

**Options.**

1. *Every replica runs every handler.* The design up to `baseline`. Simple, and every replica checks every other.
2. *The leader runs them, and logs the effects.* Followers would need no sandbox. But the log grows several times over, each
   entry needs the one before it applied, and a leader with a flipped bit writes its mistake into all seven. Not built.
3. *The leader runs them, and sends effects as a hint outside the log.* Keeps the log and recovery as they are. I nearly built
   this. But it adds six copies of about 500 bytes a call to the one process that is the bottleneck, and the simulation's story of
   a diverged *leader* would have failed: its followers would copy it.
4. *The leader and one follower run them, and that follower sends what both agree on.* Chosen. The leader sends 20 bytes an entry.
   One diverged replica can't spread, since the two digests differ and everybody then runs the handlers. A lost or late
   transcript costs time and nothing else.

**Figures.** `throughput.toml` at 100,000 calls/s for 8 s, on a quiet 32-core EPYC, one run each, with entries 3 ms apart. Option 1
was the same build with no scribe ever named.

| | followers, µs a call | leaders | in all | p99 |
|---|---|---|---|---|
| 1. all run | 126.9 | 30.9 | 163.1 | 34.8 ms |
| 4. scribe | 88.6 | 31.4 | 125.4 | 34.6 ms |

The gain is larger where handlers work: `hot-group.toml` fell from 705 to 301 µs a call, though that also includes
[cheaper entries](cost-of-an-entry.md).

**A wrong guess.** I expected a reading follower to cost half of a running one, and on a loaded machine first saw 12% less
(71 against 82 µs). What is left is cache misses in the bookkeeping, and the entries themselves. Guest code was never the floor.

**The price.** A follower's own state is tested only in its turn as scribe, half a second in every three. Below about 1% of a core in
handlers, the frames cost more than they save, so a quiet group names no scribe.

**Since mended.** A majority now runs every handler, and only the rest read: see [L32](bugs/L32-a-diverged-replica-is-believed.md). What follows is as it was before.

Two replicas that go wrong alike spread their state, though they are a minority. Seed 2140568 found that, once in
about 12,000 seeds: in a group of five the leader and the scribe were both made to diverge, and the simulation gave both the same wrong
value in the same entry. Only running every handler on a majority would prevent it.

Someone who wrote neither found the simulation wrong there. Two replicas that vouch for one wrong result are not crashing, and the fault was meant to
store what no other replica does. Giving each replica its own wrong value would have asked less, since a minority that agrees is harder to outvote. So only the
scribe of the entry now has its own. With that change the seed passes on its own code, and both replicas are outvoted.
`TestAnyTwoReplicasThatDivergeInOneEntryAreOutvoted` tries each pair of five. With the old fault it fails for the leader and the scribe, and for no other pair.
