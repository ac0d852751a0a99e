# S3190: on a large, busy grid a hand-over costs more than it saves

Open. No answer is wrong.

**Found by** a run of the full grid, whose load began at once. See [the trace](../where-the-time-goes.md#the-start-traced).

**How it shows.** A leader gives way to save its calls some 30 ms. With 47 peers, on virtual machines of two cores, they then wait 0.5 to 2 s.
Some successors are so swamped that their followers elect another, which is swamped in its turn. One call waited 10.5 s, and calls were refused for 14 s.

**The cause.** A leader weighs what a follower would save against a constant, `SlowBy`, and not against what the change would cost. The backoff begins only after the first hand-over, and doesn't restrain elections.
Why a new leader is swamped is not known: no profile of one was taken.

**What a fix needs** is a cheaper start for a leader, or patience that grows with its load and its peers. The second changes the times that D84 promises. Either must be measured on the full grid.

**The test.** `TestASlightlySlowLeaderDoesNotGiveWayToOneThatWouldBeSwamped` (`sim`) is expected to fail. It plants the new leader's stall, so it shows the decision and the elections that follow, and not the stall's cause.
