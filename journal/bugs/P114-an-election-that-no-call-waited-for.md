# P114: a test planted an election that its call didn't wait for

**How it showed.** `TestAPausedLeaderIsNamed` failed once in CI: nothing was charged to the election.

**The cause** is in the test. The call spent 325 ms in its first group, whose leader was waiting for a CPU. The second had elected a new leader by then, so the explanation was right.

**The fix.** A follower is paused too, and resumed after a second, like the faults of the other tests there. So the election lasts that long, and 500 ms must be charged to it where 100 were.

**It failed again** on a loaded machine, and this time the explanation was wrong. The paused follower had lately handed over to the paused leader, whose timeline could not be read. So it still passed for the leader, and its pause was blamed.
Timelines now say when a replica ceases to lead, and `TestExplain` has that case.

**Found by** CI.
