# P1640: moves waited for one slow follower of five

**Found by** a model that tested the fix of [S1280](S1280-a-slow-follower-is-never-ready-amid-moves.md), and had written none of the code. It was never released.

**How it showed.** On real processes, one follower of five received 12 Mbit/s. Services of 8 MB were moved to its group, 10 s apart. The first two took about 1 s, and the rest 6 s, though all replicas were ready when they began.
[The manual](../../docs/pacing.md) says that a move doesn't wait for one replica of five.

**The cause.** That fix had moves wait for a straggler until a minute after it had caught up. It also counted copied bytes as progress, so a single slow copy made a replica a straggler.

**The fix.** That change is undone, whole.

**What failed.** Taking out only the minute. A move that came while the follower was at the previous copy still took 4.8 s, and in S1280's test the follower was ready for only 11 s of a minute, against 8 s.

**What it costs.** S1280 is open again.

**The test.** `sim`: `TestMovesOneAfterAnotherDoNotWaitForOneSlowFollowerOfFive`. Its second move took 7.5 s, or 6 s if the follower had caught up. Each now takes under 1 s.
