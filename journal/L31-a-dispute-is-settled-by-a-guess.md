# L31: a dispute is settled by a guess

**How it showed.** By reading, and now in a story. In a group of 3 the leader diverges while one replica is behind the log. The operator follows the runbook,
and wipes the replica whose state is not the leader's. That was the only sound one. The runbook also said that nothing on its page could lose a confirmed call.

**The cause.** Two states differ, there is no third, and the log that led to them has been cut. Nothing that is left says which is right.
The simulation's operator knows, so no seed showed it.

**Open.** The runbook now calls it a guess, and has the other folder kept. That is no fix, and none was tried. No rule of choosing can be right, since the two cases look alike.
What is left to try is to keep the evidence: each replica pins its checkpoint of the last audit at which a majority agreed, and the log since. In a dispute both
replay from there, and a fault that doesn't repeat is gone. That costs the pinned files, and a log that can't be cut while audits fail.
[L32's design](L32-a-diverged-replica-is-believed.md) would shorten that log to a few entries.

**The test.** `TestSettlingADisputeKeepsTheSoundState`, in `internal/sim`, is expected to fail.
