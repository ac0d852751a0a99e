# S1202: a second lost leader can cost a replay

Open. No answer is wrong.

**Found by** the developer of [one round for an entry](../one-round.md), by reasoning.

**The cause.** A follower has run a lost leader's last entry, which the next leader lacks. It drops its state and replays its log, which takes up to 3.5 s. If another replica is lost meanwhile, a majority may need that follower.
A registry that loses its majority rolls back in the same way, after 2 s.

**Tried, and not kept.** Followers ran only committed entries. The wait in the test fell from 1.7 s to 0.4. But every entry of every group then takes a second round trip, for the sake of two faults within seconds.
An undo log would mend it, and was not built.

A [delta](../catching-up-by-a-delta.md) can't mend it either. While the group needs that follower its peers verify nothing, so they can offer only their last checkpoints, which are about as old as its own.

**The test.** `TestLosingASecondLeaderAtOnceCostsUnderASecondToo` (`sim`) is expected to fail. It doesn't cover the registry.
