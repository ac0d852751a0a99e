# Upgrades across formats

**The problem.** A clean stop writes no last checkpoint. After a busy one, a group's checkpoints were at 4052, 4464 and 2578, and its logs ended near 5340.
So the latest confirmed calls exist only as inputs in the log, and only the build that logged them computes the same results. Any change to what an entry
does therefore stranded every existing grid.

**The choice.** A build runs only its own entries. Each group logs a halt entry H, checkpoints exactly there, and hands that checkpoint to the next build.
[The architecture](../docs/architecture.md#a-rollout) has the steps. This page is about the protocol; all its times are simulated, with 20 to 200 ms for a program to start.

| option | why not |
|---|---|
| Convert each stopped disk | The log's tail can't be converted, and the replicas' checkpoints are at different entries |
| Gates in the state machine, with both behaviours kept | Two of every behaviour, and two WebAssembly rewriters, for ever |
| Export and import | It stops each service for as long as its copy takes |

## Decisions

**When may a replica leave?** The first design let it go as soon as its own checkpoint at H was written. The model finds a group stuck in about 2,000 states: others follow
on its word, and then it dies with the only state at H. So nobody leaves until a majority has the checkpoint. That costs little, since the new group needs that majority anyway.

**How does the order travel?** The registry's streams reach only leaders of the same formats, so a group that was down would never hear it. It goes by gossip alone, in one message that
holds all that its sender knows and is merged by maximum. Only the gateways and the registry talk to everyone; with all pairs, 700 nodes would open 245,000 connections.
The registry still halts last, but nothing depends on that.

**What follows H in the log?** The plan was for both builds to skip old entries there. But an empty entry has no format byte, so nobody could tell whose it is. Instead no leader appends anything
but empty entries once its log has H, and the next build applies those as its own.

**Where is the old checkpoint kept?** Nowhere special. The conversion writes to the cache, and a checkpoint is never written until a majority has verified it. So the old one stays with no second copy, a
crash converts again, and a peer that fetches it converts for itself. The saved state can't simply be hashed to compare conversions, since parts of it are each replica's own. The converter returns a digest.

**Equal formats** need no H, and with one nobody could tell from a build's formats on which side of it that build stands. Replicas restart in turn.

**Timeouts** are not in `limits`. Each new limit changes what every seed draws, and unchanged seeds are the evidence that a grid without a rollout behaves as before: @SAME.
`--rollouts` seeds draw the timeouts themselves.

## What each part gains

Each was taken out alone, and the stories were run.

| without | result |
|---|---|
| waiting for a majority's checkpoints | 7 stories fail |
| the memory that is handed over | 5 fail: four of seven wait for an operator |
| a new leader looking for H in its log | the kills and the power cuts at each step fail |
| finishing alone, by the published halt | a replica that has H in its log fetches a whole state |
| fetching a state on meeting an earlier build's entry | an empty or old disk never catches up |
| greeting a peer of other formats | a disk that is rolled back after the rollout never hears of it |
| the converter's digest | a wrong conversion is not found |
| telling all peers the trace at H | nothing fails. The median story's longest wait is 294 ms in place of 268, on one seed each, which is within chance |

Over 25 seeds of each story, 675 runs under load, the longest wait of any call was 288 ms in the median run and 1,071 ms in the worst. Those include three of seven killed at each step, and a power cut of 100 ms.

The model of the switch has no finding in 10,496 states of a group of 3, 209,794 of 5 and 130,979 of 7 (the last with deaths but no restarts), and finds the harm of dropping each of five rules. In the model of
consensus a switch of all replicas is safe in 240,213 states, and unsafe if the memory goes by the disk, or if a life that had not been admitted hands one over.

@SEEDS

## Wrong guesses

- An election after the switch seemed to need a new trigger, since the quick one after a restart waits for every replica. It doesn't: each replica campaigns as it starts, so the one that completes a majority usually wins.
- A replica was to report that it serves when it learned that its converted state was verified. In an idle group a late one learns that only with the next entry: 7 s on real processes, and 17 s in a story whose time nobody checked.
- The converted state was left for the next ordinary checkpoint. A second rollout within those 20 s then failed its rehearsal, on a checkpoint that was two builds old. The simulated operator doesn't rehearse, so only real processes showed it.
  A replica now asks for that checkpoint at once, which mends both.
- An agent that does nothing was thought to leave the seeds alone. It changed 52 of 65, because the end of a pause draws a delay for every lane.

## A replacement in the middle of a switch

An empty replacement that runs the next build counts as a holder of the halt, or a group could wait for ever for the replica that it replaced.
The model then found a stop: the replacement fetches a state, loses every message that says that the halt is final, and all who knew that die.
So a replacement counts as one of the failed minority until it has heard. Nothing is lost in that stop, and replacing the dead adds holders.
