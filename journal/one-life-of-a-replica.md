# Peers count one incarnation of a replica

**The problem.** A peer was known by its node and its generation. So two copies of one folder both counted, and each could make a majority with other peers ([L4012](bugs/L4012-two-copies-of-a-folder.md)).
[Recovery](recovery.md) takes it that a replica's earlier life has ended, and nothing made that so.

## Options

Only the last was built. The others were compared by argument.

| option | verdict |
|---|---|
| Refuse a second process while the first is connected | A copy does its harm while the first is cut off, and no peer can tell that from its death. |
| In the transport, accept only the newest life, as with generations | Random names have no order. One that a node gives itself needs a majority's acceptance on disk at every start, which is a second fence. A full or old disk would then block or undo it. The simulation doesn't run that code. |
| Put each life's name in its fence, in the log | The log is truncated, so checkpoints would need the names, and their format would change. |
| **A roster in memory, which every message carries** | The leader orders the lives, by the entry with which it gives each its seat. The fence already makes sure that a majority has heard. Nothing is written, and no round is added. |

`consensus/roster.go` has the rules. The name that a seat holds is an *incarnation*. It lasts through a rebuild, a reopening and a rollout, which a life's name does not.

The process that loses its seat closes its replica, logs why, and opens it again as a restarted one. So two copies that both reach their group take the seat in turn, until an operator stops one.
To exit would not end that, since a supervisor starts a node again.

## Wrong guesses

- **That any recovering life may have the seat.** A late greeting from a process that has died would then unseat its successor. So a life must show that it ran after the present seat was given.
- **That it must show this by repeating the seat.** That costs a round trip at each restart, and a replica that can't hear its leader gets no fence. `TestRestartsOneAfterAnotherDoNotMakeAPowerCut` failed for that.
  A log that has the seat's entry is the same proof, so only an old or empty disk needs the round trip.
- **That it is harmless when a majority forgets the roster.** The original is then one old disk, which is tolerated. But the copy may have stayed up too, and comes back with the later seat, to only some of its peers.
  The first model missed this, because its power cut restarted the copy. With two restarts in its place it shows a stale read in 15 steps. A leader now renews the seats that it has relied on.
- **That elections and commits are all that count replicas.** A gateway also takes a read index from a majority. The model gives a stale one in 7 steps, so those answers carry the roster too.

## The model

A search may copy one replica once, to an old disk. The original then runs beside it, and never fails. The roster is cut down to three seats, in a fixed order, so the model has no copy that gets its seat back after a renewal.
`TestEachClauseIsNeeded` finds harm without the seat before the fence, without the roster in answers, and without it in a reopened replica's memory.

That an admission carries the roster is not shown to be needed: without it there is no finding in 10,088,923 states of a group of 5 with one election.

No search with a copy has a finding. Six small ones, for groups of 3 and 5, have 1,611,637 states in all. Three with `-large` have 0.3, 4.7 and 10.4 million, and the one of renewals 1.9 million.
The model only restates the rule for a disk that is founded again, and leans on the pre-vote for it. The tests of real nodes check that rule.

## What it costs

- Each message between a group's replicas, and each answer for a read index, grows by about 12 bytes for each replica and 10 to 12 more. Its effect on speed has not been measured.
- A copy unseats its original before it is admitted itself. If the group has no other replica to spare, it then waits as after a restart.
- A machine that is cloned with its memory has the same incarnation twice. Nothing tells those apart.

## A disk that is founded again

[L4013](bugs/L4013-a-second-init-served-a-stale-state.md) is about another life that should not count. A founded disk has to count as having its data, or no group could begin. But the first election needs every founder's vote, which raises its term.
So a disk that is still in the founding term has had no part in a group that has had a leader. Every message says whether its sender knows of one, and such a disk is then marked as empty.
Until then it takes no term from a refusal, which would hide that it is only founded.

To record the founding in the registry would not cover the registry, and would make `--init` need a running grid.

A majority that is founded again now waits even if the remaining replica has every call, since nobody can know that. If all replicas are founded again, nothing is left to say so.
With `--old-disks 1`, all but one of a group of five can still begin anew while that one is out of touch, as they could when the group was new.
