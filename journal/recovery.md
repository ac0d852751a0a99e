# Replicas that come back with an old disk

**The problem.** Raft trusts its disk. A replica that is rolled back forgets votes and acknowledgements, so a committed
entry can be overwritten and one term won twice. It can't know: checksums roll back with the data. Reading raft 3.7 shows a
third failure: the leader remembers how far the replica once got, never sends that again, and its next heartbeat makes
the replica panic (`tocommit is out of range`).

**Options.** These were compared by argument; only the second was built. Its evidence is in [simulation.md](simulation.md).

1. *A fresh Raft id for each life, swapped in by joint consensus.* Raft's own proof covers the warm case. But a power cut
   leaves nobody to commit the swap, so the cold case needs a second mechanism, and membership entries can themselves
   be forgotten. Two configuration changes per restart, one at a time, also serialise a minority's recovery.
2. *Fixed ids, a random name for each life, and a fence.* The leader appends an entry when it first hears of a life, and
   counts that life only when enough others hold the entry. Chosen: the cold start is the same rule with a different
   "enough", and the membership never changes.
3. *Ask a majority for their terms, and abstain up to the highest.* My first idea, and wrong. A vote from the old life can
   still be in flight to a candidate that none of those asked has heard of. Abstaining one term further closes that, but a
   vote is also a promise to refuse the older leader, so every restart would have to force an election.

**What the argument turned up before any test did.**

- *A repeated vote.* Raft grants a vote again to the candidate that it already voted for. If that candidate has led the term,
  lost its disk and asks again, two different logs get the same term. Voters now refuse a repeat.
- *An untrusted leader counts itself.* Raft adds the leader's own acknowledgement to three others. Until its own fence is
  proven, such a leader tracks every peer as a learner, so nothing commits.
- *The tolerant rule is dangerous when it isn't needed.* Three rewound replicas and two honest laggards make five. So it
  applies only after 2 s without a leader, and any reachable replica with a newer log vetoes it.
  That was not enough, as the outside check showed on real processes: with the one honest holder paused, three laggards and two
  rewound replicas elected a leader and lost committed entries, though only a minority of disks was bad. The rule now also
  needs a majority that has *restarted*, which no minority of bad disks can show.
- *Barring unfit replicas from elections deadlocks.* In a group of three after a power cut, the replica without a state may
  have the longest log, and vetoes everyone. It may now win, late, and hands over afterwards.
- *Raft's CheckQuorum ignores learners*, and would depose each cold leader before anyone was admitted. The lease and the
  step-down are ours.

**The price.** A group of three with one replica dead and another restarted waits, and says why; so does a group of seven
with two dead and two more restarted. `meridian trust-disks` overrides that.

**Catching up.** Raft's snapshot holds only a position. The follower's log goes on from there at once, and the state is
fetched beside it, so the leader need not keep its log for the length of a 4 GB copy. The receiver clears its store first,
and needs no room for two. It resumes after its own crash or a cut link; if the sender dies, it begins again with another.
