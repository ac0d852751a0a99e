# Disputed states

## The problem

Replicas compare traces, and one that a majority outvotes is rebuilt. But a copy of a state has the same trace. In one seed,
a replica of a group of 3 diverged while another was behind the log. That one fetched the diverged state, and the two were a
majority against the sound one. With two states and no third, nothing can say which is right.

## Options

Only the last two were built.

- **Let the leader confirm each follower's trace.** It needs a leader that has a state, and sometimes it is the leader that
  needs one.
- **Serve only what a majority has had.** A group of 3 with one machine lost and one laggard would never serve again.
- **Copy freely, and count a copy's vote with its original's.** No catch-up waits, but the bad state spreads, the mark has to
  outlast restarts, and the operator has two replicas to wipe.
- **Inject divergence only where it can be outvoted** (`dccd703`). That hid the fault from the simulation, and is undone.
- **The replica that is asked for its state asks its peers** (`internal/replica/inquiry.go`). Chosen. It serves once those that
  share its trace, at the image's index or later, outnumber the others that have a state. It costs one slot of a ring for each
  entry, and sends nothing until a state is wanted or traces differ. The first page waits, not the last, so that no state is
  fetched in vain.

## What is left

If no other replica with a state answers for 2 s, the only state in touch is served unchecked. If that one has diverged, its
copy does count as a second vote. From inside, this can't be told from a lost machine and a laggard. A peer that is known to
differ keeps counting when it falls silent, but a restart forgets that. The simulation makes no allowance for either, so a
seed that gets there fails.

## Checks

The simulation injects divergence as it did before `dccd703`. After the healing it plays the operator, but only for a group that
has reported a dispute for ten seconds on end. It wipes the replica that it made diverge, which a real operator has to guess.

Without the wait, both cases of `TestADisputedStateIsNotCopied` fail. Seeds 1 to 1,500 passed, but none of them reached a dispute.
(At `c1bd04d` a second reading found that 2 of seeds 1 to 300 do, and that [the healing is less strict](simulation.md#what-settledisputes-lets-through) than it was.)
So seeds were also run with a list of faults that was mostly divergence, kills and cuts:

| | seeds | failed | seeds with a dispute | settled by the operator |
|---|---|---|---|---|
| without the wait | 600 | 1 | 3 | 0 |
| with it | 600 | 0 | 10 | 6 |

A longer run of those, 1,483 seeds, failed once, at seed 1435: "has diverged, and is not rebuilt". It had been rebuilt, from a sound
peer, but its group was idle and the simulation saw a trace only when an entry was applied. A replica now also gives the trace of each
state that it fetches, and that is checked like any other. With that alone the seed passes.
