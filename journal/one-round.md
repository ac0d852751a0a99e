# One round for an entry

**The problem.** A result left its group after two round trips: the append and its acknowledgement, and then word of the commit and the followers' hashes. An entry took 24 frames.
A call between groups crosses three entries, so it paid for three needless round trips.

**The design.** Every replica runs an entry while it flushes it, and the acknowledgement carries the hash. Word of the commit goes with the next entry, unless a follower asks for it.
`replica/tentative.go` has the rules, and `testing/model/tentative_test.go` checks them and shows what goes wrong without each.

**When the log is truncated,** a state has run an entry that never happened.

| option | |
|---|---|
| An undo log in memory | Every write of the store, and every field of the host, would pay for it, and each new field could forget it. |
| A second state that runs only committed entries | Twice the CPU and memory. |
| Only the leader runs ahead | The followers' hashes still take the second round. |
| **Drop the state, and replay from the checkpoint** | Chosen. It takes up to 3.5 s, but the code was there. |

The plan said that a replay is too slow, since a lost leader must cost under 1 s. It isn't, because nobody waits for it. A replica votes only for a log that is at least as new as its own, so
when a leader is lost, its successor has every entry that its voters have run. Only replicas outside that majority roll back. The model checks this too. It doesn't hold if a second
leader is lost before its entries have reached those voters: the group may then wait for one replay.

**Keeping uncommitted entries in.** The replica took "applied" to mean "committed" in dozens of places. I left that word its meaning: the control lane keeps each result in a queue until its
commit. On the machine lane, an entry that changes the tasks, or is followed by a checkpoint, makes the next one wait for its commit. So a move's steps take one round too.

**Figures.** In the simulation, with 10 ms added to each frame of a group of seven, a client's call went from 5.1 to 33.5 ms: one round trip, and the answer's way to the gateway.
[pacing-entries](pacing-entries.md) has those of real processes, with and without this change.

**What went wrong.**
- A state that stays tentative can't be saved, and a peer that needs it may be the one that the commit waits for. My first rollback for that case replayed to the commit, which no majority
  could verify, so it had to be done twice: `TestACommitThatOnlyReplicasWithoutAStateKnowIsShared` waited 6 s. It now stops at the verified entry, and saves that.
- The explanation of slow calls charged a slow disk to "waiting for a majority to get the same result", since it took every entry to be committed before it was applied.
- The model did not at first show that hashes need terms. To be outvoted by stale hashes takes four terms. But one stale hash is enough for two sound replicas to seem to differ.
- Three scenarios had rested on the old timing for their premises, and now set them up directly.

**The registry** at first ran only committed entries, so that it could always say what it last knew. That cost each freeze a round trip. It now runs ahead too, and rolls back when an entry has gone
uncommitted for 2 s. So a registry that loses its majority answers nothing for that long and one replay. In the simulation, with 20 ms added to each frame, a command takes three ways and not five.
