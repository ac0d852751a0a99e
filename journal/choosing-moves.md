# Choosing what to move

[One planner](one-planner.md) has since replaced the model of a group, and keeps these rules.

**The problem.** Cool a hot group with as little copying as possible, and never start services going back and forth.

## Which services

`BenchmarkRelief` cools a group from 150% to 50%. It has 200 services, with Zipf loads and sizes from 4 KiB to 256 MiB
that have nothing to do with the loads. Means of 200 such grids:

| rule | moves | bytes |
|---|---|---|
| busiest first | 54 | 1,297 MiB |
| **most load for each byte, counting 1 MiB for any move** | 105 | 92 MiB |

`rebalance` and the autopilot use the second. The first is still there, as `move --busiest`.

## No oscillation

A hot group (75%) is cooled to 50%, and no other is filled beyond 67%, so one plan is no cause for another. The registry
adds a rest of 30 minutes for each service that has moved, a cool-down and a budget. Every gateway runs an autopilot, and
each order names the last one that it knew of, so the second of two is refused and nobody has to be elected.

## What running it taught

All these runs shared a 32-core machine with other work, at a load average of 70 to 140. They show behaviour, and are no
measure of relief. The first was `hot-group.toml`; the rest were a smaller form of it (3 replicas, a quarter of the calls,
four times the work in each), one run each.

| commit | seen | changed |
|---|---|---|
| 33322a8 | The machine had no CPU to give, and the run failed. But demand was guessed at 400 to 885%, so busy services seemed to fit nowhere, and the 145 moves carried only 9 MiB. | Believe at most twice the measured load. Let a saturated group fill others to the grid's mean. Don't fill the last room with crumbs. |
| not committed | First order 7 to 8 s after the overload. A second came while the backlog was only draining. | Two looks, not three; a group whose backlog shrinks is not hot. |
| 7842422 | First order after 6 to 7 s, most of it the smoothing of the load. | A growing backlog counts as heat. |
| e7d194b | First order after 2 to 3 s, a second 7 s later, and the backlog gone 16 s after the overload. No service moved twice. Later another group turned hot, and `bench` gave relief as 32 s. | |

Still weak: when a group's main load is resting, the autopilot moves many of its small services for little gain (106 in
that last run). Only its budget limits that.
