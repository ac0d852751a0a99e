# L33: a dispute is settled by a guess

Older commits call this L31.

**How it showed.** By reading, and now in a story. In a group of 3 the leader diverges while one replica is behind the log. The operator follows the runbook,
and wipes the replica whose state is not the leader's. That was the only sound one. The runbook also said that nothing on its page could lose a confirmed call.

**The cause.** Two states differ, there is no third, and the log that led to them has been cut. Nothing that is left says which is right.
The simulation's operator knows, so no seed showed it.

**The fix** keeps the evidence, as part of [L32's](L32-a-diverged-replica-is-believed.md). A checkpoint is written only of a state that a majority has had, and no log is cut beyond that.
In a tie nothing is answered. After 2 s both sides drop their memory and run the log again from their checkpoints, so a fault that doesn't repeat is gone, and the replica whose trace has changed says that it had diverged.
If they differ again, a third replica is given the last witnessed state, runs the disputed entries itself, and decides. The runbook has no guess any more.

**The tests.** `TestSettlingADisputeKeepsTheSoundState`, and for a fault that repeats `TestADisputedStateIsNotCopied`, in `internal/testing/sim`. In half of the seeds a replica that diverges now does so each time that it runs that entry.

**What it costs.** A group in a tie used to serve on, rightly or not. Now its calls wait: for 2 s and a replay, or if the fault repeats until another replica is started.

**Attacked.** With [L32](L32-a-diverged-replica-is-believed.md), whose stories ran the log again during moves and exports. No way was found to lose the sound state.

**Found by** the independent reviews of `f65167d`.
