# Sharing the commit index

## The problem

A replica without a state doesn't count toward a commit. So a group can have a leader and be unable to commit until a replica
has fetched a state. That fetch waited for ever in two ways, and both had one cause: **some replica knew of a commit that the
leader didn't, and in Raft only a new commit can tell the leader.**

- The fetching replica needs a state at index 207, the base of its log. The replicas with a state hold entry 207, but know only
  that 206 is committed (`TestACommitThatOnlyReplicasWithoutAStateKnowIsShared`).
- After a power cut one checkpoint is at 107, and every log says that 106 is committed. The two remaining states can't be compared,
  so neither is served (`TestTwoStatesOneEntryApartCanVouchForEachOther`). The first fix for this kept 256 traces in each checkpoint.
  It treated the symptom, and left the first case.

## Options

Only the last was built. The others were rejected by argument.

- **Let a replica that has only lost its state count toward commits.** It has forgotten nothing, and it already votes. But then three
  such replicas and the leader can commit while the other three fall behind and drop their states too. The leader's disk is then the
  only copy of the state.
- **Fetch an older state.** The log below its base is gone, so the replica could never apply the entries between.
- **Let any replica tell any other of a commit, by index and the entry's term.** An old leader that is still in office may replace that
  entry in the hearer's log (figure 8 of the Raft paper), after the hearer has begun to apply it. The claim needs the term *by which* the
  entry was committed.
- **Followers tell the leader, in their answers to its heartbeats** (`internal/replica/consensus/commit.go`). Chosen. The answer carries the
  leader's own term, so the leader is sure to hold the entry. It costs no message and no field: a heartbeat's answer had an unused one.

A state proves a commit too, and may be ahead of every log's commit index. So a checkpoint records the term by which its entries were
committed, and its replica reports the checkpoint's index once it is in that term or a later one.

Now all states in touch with a leader reach the same entry, however far apart they were. The traces in a checkpoint are gone.

## Checks

With the leader ignoring what it is told (the mutant `leader-ignores-its-followers-commit`), both tests above make no progress for a minute, and fail.
