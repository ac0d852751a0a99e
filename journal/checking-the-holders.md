# Checking who holds the copy

## The problem

One lost disk, or cut links alone, could leave a move's destination with no state ([who-holds-the-copy](who-holds-the-copy.md)), and 8,000 seeds
passed with that bug in place. A seed failed only if it reached a dangerous state and then also lost just those replicas that the group depended on.
There are now two checks, written by someone who didn't write the fix: one in the simulation, and a model.

## In the simulation

After every step of a replica, [`sim/holders.go`](../internal/testing/sim/holders.go) checks that its group's committed state could be rebuilt without any
minority: from one survivor's checkpoint, the survivors' flushed entries, and for each takeover a verified copy on that survivor's disk or
the source's. It reads the logs and the stores, and knows nothing of the stable index. It takes 7% of a seed's CPU time, in a profile of 45
seeds. Three quarters of that is reading the store after each change to it.

**The check alone was not enough.** Seeds hardly ever reached such a state: only 12 in 100 had a replica miss a copy at all. So a quarter
of the seeds now begin with one move in which a minority can't fetch the copy and the holders fall behind ([`sim/laggards.go`](../internal/testing/sim/laggards.go)).
The usual faults follow, as before, and meet a group that has yet to recover. `Move.LingerTime` is now drawn in most seeds, since at 35 s it hides an early release.

| on the code of `f5dafe7` | seeds | failed | the first |
|---|---|---|---|
| the check, with the usual faults | 1,000 | 0 | |
| and that chain of faults, struck among the others | 400 | 0 | |
| the chain first, with holders behind for up to 4 s after the commit | 1,000 | 13: 10 by the check, 3 by a group that waited for ever | 20 |
| the same for up to 16 s, as it is now | 1,000 | 17: 7 by the check, 10 by a wait | 3 |

Among the other faults the chain got as far as its second step in only 22 of 99 seeds, because moves are slow there and the faults last 4 to 8 s.
The lag was lengthened because a replica now waits 5 s at a takeover before it would give up its state.

**No alarm was false.** The ten seeds of the third row were run again, with the replicas that the alarm names really wiped at that moment. None recovered.

Each rule of the fix has a mutant. At `fbd084a`, where the unbroken system passes seeds 1 to 1,000:

| mutant | seeds | caught as | seeds, at an earlier commit |
|---|---|---|---|
| `truncate-beyond-the-stable-index` | 1 | the check | 47 |
| `rebase-at-the-commit` | 128 | a replica waits for a state | 20 |
| `give-up-a-state-at-the-takeover` | 132 | the check | 3 |
| `release-before-the-takeover-is-stable` | 1 | the check | 3 |
| `cut-the-log-ahead-of-the-checkpoint` | 1 | the check | |
| `take-over-without-a-copy` | 1 | a service has forked | |
| `take-over-with-a-wrong-copy` | **not in 1,000** | it takes a source that has diverged. Seeds have [reached it since](checking-changed-tests.md#the-mutants) | |

What the check doesn't see:

- **A state that a replica has given up, and not yet erased.** The disk still has it until the first page of a peer's arrives, so the group could be rebuilt,
  though it never will be. Those are the seeds above that end in a wait. A state of one page is erased and replaced in a single step.
- **Damage that nobody has found.** A verified copy counts until its replica erases it.
- **The copy of a small service**, which travels in the log and is taken to need nothing else.

## The model

[`model/holders_test.go`](../internal/testing/model/holders_test.go) has a destination whose log is Verified, perhaps the seal, the takeover, and Settled. Its replicas flush, apply,
checkpoint, restart, truncate, are rebased, fetch states and copies, and are wiped or damaged, any number of times. In every state it checks that any minority could be lost.
It then really loses each minority, restarts the others with any commit index and leader that they might have, and checks that the rules lead them to the end.

| replicas | with | states | finding |
|---|---|---|---|
| 3 | restarts, wipes, damaged states and copies | 924,668 | none, in 2 s |
| 3 | no restarts, and the source's replicas lagging, rebased and wiped too | 187,529 | none |
| 3 | as the first, and the seal (`-large`) | 11,444,414 | none |
| 5 | wipes, damaged states and copies (`-large`) | 60,846,202 | none, in about 5 min on 4 cores and 4 GB or more |

| without the rule | found after about | what goes wrong |
|---|---|---|
| no log is truncated beyond the stable index | 900 states | the state can't be rebuilt |
| a replica is rebased at that index (it takes five replicas) | 7,900 | the same |
| a replica keeps its state at the takeover | 2,200 | the same |
| the source keeps its copy | 1,500 | the same |
| only flushed entries count | 5,600 | the same |
| what is applied and what is flushed are reported together | 9,800 | the same |
| a damaged copy costs no state | 30 | the same |
| the stable index is saved with the log | 1,200 | the group waits for ever |
| a copy can be fetched again | 20 | the same wait |
| the first design, with one replica lost | 100 | the same wait |
| the first design, with only links cut | 2,200 | the same wait |
| the first design, with every copy damaged | 70 | no state is left |

Two of those rules were missing from the first version of the fix, and the model found both: the saved stable index, and the single report. The first was then
reproduced on the real code (`TestTheStableIndexOutlastsAPowerCut`). The model at first let a replica apply only one entry beyond its
flush, and so missed the second.

The model leaves out terms, old disks, several moves at once, aborts, and the quorums by which a restarted replica is admitted. It assumes that the survivors
may go on. **That is not always so:** with 60 other orders of events, the story above ended in a wait for `trust-disks` three times at `14d31c0`, and seven at `fbd084a`. One replica of five
is lost in a power cut, and the two holders are admitted at once. The two that lack the copy begin a new life to fetch a state, without ever having counted. Two that count
and two that have restarted are no quorum.

## The tests that the fix changed

| test | is it as strict as before? |
|---|---|
| `TestTheOnlyStateIsCopiedThoughItLacksACopy` | **It was not.** Its link was mended, so the replica fetched the copy again before it gave its state. The link now stays cut, and the story checks that. It fails if such a state is withheld. |
| `TestALeaderWithNoStateGivesWayToFollowersThatLackACopy` | **It was not.** A bad seal no longer leaves followers without a copy. With the abort held back, the old plot is `TestALeaderThatDivergesDuringABadMoveIsRebuilt`. The old name has a new story, in which the followers' copies are damaged and can't be fetched. |
| `TestCutsAloneDoNotLeaveAGroupWithoutAState` | Its cuts come after the commit now, and it checks that all three replicas lacked the copy. The first order of the cuts ends in an abort, and is kept as `TestAMoveIsAbortedWhenCutsLeaveOneHolder`. |
| `TestAMoveSurvivesOneLostDiskWhileOtherHoldersLag`, `TestTheLastHolderKeepsItsStateWhoeverIsElected` | Yes. They have the same faults, and the source stays out of reach for longer. Both fail with `rebase-at-the-commit`, and the first with `give-up-a-state-at-the-takeover`. |
| the stories of a wrong digest, and the check of that event in every run | Yes. Only the event's name changed, and the stories fail if no digest is compared. |
| `TestNoCopyIsGivenUpBeforeTheLogIsOpen`, `TestAReplicaWithNoStateToGiveKeepsNobodyWaiting` | Yes. Each still fails without the rule that it is about. |
| the mutant `take-over-without-a-copy` | **It had been replaced** by one that takes over a wrong copy, which is another rule. Both are there now. |

No story failed if logs were truncated beyond the stable index, or if the source freed its copy early. `TestATakeoverThatOnlyTheLeaderHasAppliedFreesNothing` fails with either.
