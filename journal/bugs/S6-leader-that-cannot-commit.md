# S6: a leader that couldn't commit kept a sound majority from electing

**How it showed.** A leader lost its links to three of six followers, and served on. Then one of the other three restarted; or, with the cut one way,
died. Five replicas that had never stopped were all in touch, and no call had an outcome for as long as the links were cut.

**The cause.** `checkQuorum` counted every peer that it had heard: one that only asked for votes because it didn't hear the leader, and one that
answered and couldn't count. The followers that still heard the leader kept their lease, so the rest were a vote short.

**The fix** (`consensus/election.go`). Only answers to the leader's own messages count, so it steps down when those are no majority. And if nothing is committed for 3 s
while some peer doesn't answer, it hands over to a follower that has its whole log, and they try in turn. That covers a follower that has restarted, was wiped,
has no state or has no space, without telling them apart.

**Tried first:** stepping down whenever those who answer are not enough to elect. It missed a follower with a full log, and it leaves a group whose other
replicas are simply dead without a leader from which a restarted one could catch up meanwhile.

**Tests.** `sim`: `TestALeaderThatHearsAMajorityButCannotCommitStepsDown`, with two more cases: a wiped follower, and a full one. The rule only decides when to try, so the model is unchanged.

**What it costs.** A group that can't commit for lack of replicas, and has a majority that counts in elections, changes its leader every 3 s. No format changes.

**Attacked.** Broken, and mended. With two of five dead and a third whose flushes took up to 4 s, the leader gave way though it was about to commit. The slow vote then came too late for
every election, so a group that had served slowly served nothing. A leader whose answering voters are a majority now waits 20 s (`SlowCommit`), and not 3
(`TestALeaderWhoseCommitsAreOnlySlowStays`). So the case of the follower with a full log takes 20 s.
A later reading of the last mend, with no run, found nothing.

**Found by** the independent reviews of `f65167d`.
