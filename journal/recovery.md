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

## Counting in elections before the state has caught up

**The problem.** A group of five lost one machine in a power cut, which the guarantees say it outlives. Two replicas counted at once. The other two were
admitted as well, but waited at a takeover, and then gave up their states to fetch a peer's. That began a new life for each, with a new fence.
Two that count and two that have restarted are not enough by any of the three rules, so those fences were never proven, and the group waited for `trust-disks`.
A story showed it with 3 seeds of 60.

| option | verdict |
|---|---|
| Remember that a replica was part of a power cut, and go on counting it as restarted | No. Restarts at different times would add up to a power cut, which [the model](consensus-model.md) has shown to lose entries. |
| Count a replica in full once it is admitted | No. Commits would rest on a replica that may lack a service (`TestAnOldDiskDoesNotCountWhileItLacksAServiceThatMovedIn`). |
| **A replica that is still recovering keeps its life when it gives up its state** | Chosen. A new life only tells peers that a replica has stopped counting, and this one never counted. It also covers a state that is given up just before the admission arrives. |
| **An admitted replica counts in elections and fences at once** | Chosen too. With the first change alone, a group that lost its leader could not elect until the states had been fetched. It is the standing that a replica has during any rebuild. |

So a life has up to three stages: restarted, steady, and caught up. A peer follows each rise, and drops a message from an earlier stage. Without that
the model elects two leaders in one term, in 11 steps.

A disk that was empty or damaged skips the middle stage. Its mark could have been removed as soon as its log was whole. But each of the rules that a power cut
needs already has a majority without such disks, so that would mend nothing here.

**What it narrows.** A machine that is lost halfway through a restart stops its group only if it is lost before the others are admitted. That is an election and
a few messages, and no longer includes replaying the log, waiting for a copy, or fetching a state. In groups of 3, 5 and 7 whose leader was lost while a minority waited at a
takeover, the old rules waited for good, and the new ones serve. The simulation now loses machines at that stage too, and expects the group to serve. It doesn't count a replica
with an old disk until its state has caught up, since the group may have relied on the state that it had.
1,000 seeds from 9,710,000 passed. With the old rules and the new expectation, the 39th and the 226th of them failed, and that sweep was stopped there.

**What is left.** The admissions of one fence are separate messages. If a leader's reach only some replicas, and it is then replaced while a machine is down, the group still waits.

**A wrong guess.** I took the old limit to last until the states had caught up, for any replica. It didn't: one that had been admitted could finish by itself, with no leader, unless it began a new life.
