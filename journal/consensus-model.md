# A model of elections and recovery

**The problem.** `consensus/trust.go` and `election.go` replace Raft's counting of votes, so Raft's proof doesn't cover them.
They had lost committed entries twice ([bugs](bugs.md)), and random seeds found neither: one came from real processes, after
9,309 seeds had passed, and one from a review. Each needs about ten events in one order.

**Options.** Only the third was built.

1. *Search the real `Node`.* Nothing could drift, but raft's state can't be copied or hashed, and each timer and flush is a step.
2. *TLA+.* It has the best tools. But it is a second text of the rules that nothing keeps in step with the code, and CI would need Java.
3. *A model in Go that calls the real rules.* `quorum.add`, `quorum.enough`, `standing.accepts`, `standing.precedes`, `standing.onceAdmitted`, `peer.holds`,
   `peer.admissible` and `trust.commitsWith` are pure functions, and the model decides by them. It restates Raft's own part,
   and four rules that the code has only in the order of its statements: no vote is repeated, a vote goes to the life that asked,
   a fence is newer than its life, and a disk that was empty is marked so. Two more are about a process that opens its replica again:
   it remembers only a steady life, and only the same log.

It checks that **no term has two leaders**, and that **the leader of each later term has every committed entry**.
`commit.go` rests on the second of these as well. Faults are those that [the guarantees](../docs/guarantees.md) tolerate at each moment.

## What it showed in the present rules

Four flaws, all of one kind: an answer was weighed as of when it arrived, and not as of when it was given. I suspected each
while working out how a delayed message should be modelled, before the model ran. It then confirmed all four with the old rules,
and finds nothing in the same bounds with the new ones.

| flaw | it takes | shortest trace | on real code |
|---|---|---|---|
| an answer from before admission counts in full | one old disk, and two frames out of order | 11 steps | in the simulation, replicas diverge |
| restarts in turn make a power cut, for a fence | three restarts, and a replaced leader that goes on for 2 s | 17 steps | in the simulation, an old disk is admitted by that leader |
| the same, for an election | three restarts, and requests delayed across them | 14 steps | one node gives the vote. The timers make the whole trace very unlikely, but no promise may rest on them |
| a vote goes to the candidate's next life | a candidate that restarts within a majority's flushes | 8 steps | one node misaddresses the vote |

The first, in a group of 5 that A leads in term 1:

```
 1. B (counted) campaigns in term 2, with a log up to the base
 2. C (counted) votes for B in term 2
 3. C (counted) restarts with an old disk
 4. D (counted) votes for B in term 2; B wins term 2, and appends e2
 5. A (counted) appends e3
 6. C (restarted) takes the log of A in term 1, up to e3
 7. C (restarted) takes the log of B in term 2, up to e2
 8. D (counted) takes the log of B in term 2, up to e2
 9. E (counted) takes the log of A in term 1, up to e3
10. E (counted) takes the log of B in term 2, up to e2; e2 is committed
11. C (restarted) is admitted; e3 is committed
```

## The two old bugs

With the rule for power cuts applied without a power cut, two old disks and two laggards outvote A:

```
1. B (counted) takes the log of A in term 1, up to e1
2. B (counted) restarts with an old disk
3. C (counted) takes the log of A in term 1, up to e1; e1 is committed
4. C (counted) restarts with an old disk
5. D (counted) campaigns in term 2, with a log up to the base
6. B (restarted) votes for D in term 2
7. C (restarted) votes for D in term 2
8. E (counted) votes for D in term 2; D wins term 2, and appends e2
```

With a rebuild counted as a restart, the trace has one more step, "E loses its state", which makes the third restart. In a
group of 7 they take 10 and 12 steps, and are found after about 21,000 and 1,250,000 states.

## Which clauses are needed

`TestEachClauseIsNeeded` weakens the rules in 18 more ways, and the model finds harm in each; `-v` prints the traces. These are
not shown to be needed for the two invariants:

- *A life must hold its fence before it is admitted.* Without that there is no finding in 439,480 states of a group of 3, nor
  in 1,694,441 of a group of 5. It keeps another promise: that a replica catches up before it counts.
- *The pre-vote, the lease, the veto and the step-down.* The model has none: a replica may campaign at any time. They save time,
  and the veto helps when more disks are old than the group tolerates.
- *Dropping an append that is addressed to an earlier life, and forgetting what that life acknowledged.* The model does neither.
  They keep raft from panicking on a commit index beyond its log ([recovery](recovery.md)).
- *Each of the three kinds of enough* can only cost progress if it is taken out. `TestTheModelCommitsAfterEachKindOfRecovery`
  shows that the model uses each, and commits with the help of a replica that has recovered from each kind of fault.

## Bounds

A search starts with a leader in term 1 and one entry that only it has. No search below has a finding. The times are for 6 cores
of a loaded machine. `go test ./internal/replica/consensus` runs eleven smaller searches, of 1,906,066 states in all, and the mutants, in 9 s on 2 cores.

| replicas | campaigns | more entries | restarts | bad disks | power cuts | rebuilds | states (`-large`) | time |
|---|---|---|---|---|---|---|---|---|
| 3 | 3 | 1 | | 2 | 1 | | 21,079,105 | 39 s |
| 3 | 2 | 2 | 1 | 2 | | 1 | 65,698,875 | 163 s |
| 5 | 2 | | 1 | 2 | | | 10,747,251 | 30 s |
| 5 | 3 | | | 1 | | | 11,590,868 | 23 s |
| 5 | 2 | 1 | | 2 | 1 | | 89,628,368 | 363 s |
| 5, all return | 2 | | | 2 | 1 | | 2,318,140 | 4 s |
| 5 | 1 | 1 | 1 | 3 | | | 2,263,929 | 5 s |
| 7 | 2 | | | 1 | 1 | | 11,812,762 | 31 s |
| 7 | 2 | | | 2 | | | 17,291,014 | 98 s |
| 7 | 1 | 1 | | 3 | 1 | | 5,885,368 | 18 s |
| 7 | 1 | | | 3 | | 1 | 2,299,774 | 7 s |

At `361ccaf` all of these were searched again, with no finding and the same numbers of states, and the model found each past bug.
Since a disk that was empty [stays marked through restarts](limits-of-the-guarantees.md#mended), the searches have up to 5% more states.
All were run again then, with no finding.

Since a life [is steady before it counts in full](recovery.md#counting-in-elections-before-the-state-has-caught-up), the small searches have 2,547,741 states, and
the table's have 56.2, 98.3, 11.5, 12.0, 90.6, 12.6, 2.7, 11.8, 18.0, 6.4 and 2.3 million, with no finding. The fifth and the eighth leave that stage out: with it, the eighth
had taken 13 GB when it was stopped, and the fifth was not tried. They have each life count in full at once, which lets it give every answer that a steady one could.

A replica that is [opened again by its own process](damaged-copies.md#a-repair-is-no-restart) has a budget of its own, so the searches above are unchanged. Five more have no finding: for groups of 3 with
one and three such steps, of 5 with one and two, and of 7 with two. They have 0.6, 4.9, 2.4, 16.0 and 3.7 million states, and the first is among the small ones.

**What keeps it small.** There is no queue of messages: a request stays in flight for ever, and an answer is recorded where it was
given. Replicas have no names. An old disk goes back to the base, since old appends can bring it to any log that it ever had.
Three more reductions together took one search from 5,389,756 states to 1,107,567: a candidate wins as soon as it can, an append
that tells its leader nothing is left out, and a state ends the search when no election and no replaced leader is left.

**Wrong guesses.** I first let a candidate take only the next unused term. Then a recovering leader seemed free to commit before its
fence was proven, because that harm needs the higher term to be asked for first. And a replica that could be admitted while it was
a candidate made one clause seem needed when it wasn't. Both showed only because each clause is taken out in turn and its trace is read.

**What it leaves out.** Progress. A replica's own writes that are not yet flushed, including a candidate's vote for itself and the mark
that a damaged log has healed. Snapshots, states and hand-overs, beyond a life that lacks a state and a campaign at any time. Raft's
changes of configuration, by which a leader makes a learner. An operator's word that is wrong. More than a minority of bad disks, unless all of
them know it. States are told apart by a hash of 64 bits, so the chance that the largest search missed one is below 1 in 1,000.
