# S4103: a long delta kept its follower from voting, and a lost leader stopped the group

**Found by** a model that tested deltas on real processes, and had written none of the code.

**How it showed.** A follower of a busy group of 3 restarted, and began a delta of 30 s. The leader died 22 s later. The group stayed down, and asked for `trust-disks`.

**The cause.** A busy leader sent no old entries to a follower that was fetching a state, to save its own time. But a restarted replica votes only once it has the log.

**The fix.** That rule is deleted, with its flag in the envelope. The log goes on beside a delta, at the ration that a replay would get. Withholding entries for only the first seconds would have kept a rule and a timer for a small saving.

**What it costs.** The leader and its helpers send rationed entries for as long as a delta lasts, which a skip of the log then makes useless. Three of seven are still level within 3 s in the simulation. It was not timed on a busy grid.

**What it leaves.** A group that comes to need the follower's *state* waits for the delta, or for its deadline of twice the replay and then for the replay.

**The test.** `sim`: `TestAFollowerGetsItsLogDuringALongDelta`.
