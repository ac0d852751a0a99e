# A leader whose machine is denied CPU time

**The problem.** In two runs of `eight-groups` on virtual machines, the median wait was 42 to 55 ms before any order, and each second had a wait of 110 to 290 ms.
The reports' `stolen_cores` showed why. One or two of the eight leaders lost 1.2 to 1.9 cores to their hypervisors, about half of what they wanted, for the whole run.
Their machine lanes were 60 to 70% busy where the others' were 20%. A burst of calls reaches most groups, so the slowest leader sets every wait. And in the
second run a source that was slowed so fell 1.5 s behind during the order.

Most of those groups' followers lost nothing.

## Options

| | |
|---|---|
| Call it noise of the test bed | Users run on virtual machines too, and a group has six other machines to choose from. |
| Compare how long replicas take to apply an entry | It would also find a slow processor. But followers skip most handlers, so their times say little about the leader's. Not built. |
| **Compare the stolen time that the kernel reports** | Chosen, and later replaced by [one rule for slow leaders](slow-leaders.md). Replicas that share a host see the same figure, so nothing happens there. |

## Figures

`eight-groups` cut to 26 s, in the nine seconds before its order. One run each.

| | median, ms | longest wait of each second, ms |
|---|---|---|
| no handover | 38 to 53; 42 to 75 | 127 to 224; 113 to 292 |
| handover above 15% | 23 to 29; 23 to 27 | 38 to 102; 42 to 82 |
| above 25% | 25 to 29; 19 to 27; 22 to 28 | 48 to 89; 37 to 119; 46 to 153 |

Nearly all handovers came while the services were being loaded, before the traffic.

## Wrong guesses

- I took a handover to be cheap. At 250,000 calls/s it made calls wait about 200 ms, and in `crowd` 60 to 90. The successor first has to apply what it has gathered, with cold instances of the modules.
- The first threshold was a share of 15%. A copy touches fresh memory, which a hypervisor counts as stolen time, so moves caused handovers.
- A share of 25% still caused them in three of five runs of `crowd`, where the leaders had time to spare, and they were among the longest waits of those runs.
  So the threshold is now an amount, three quarters of a core, which only a busy leader can lose.

For the same reason, a leader doesn't hand over to be spared the work of a copy.

Seed 9013806 on `4117dfe` found that this rule and the one that gives the lead to a holder of a copy could pass the lead back and forth. Each new leader reported progress, so a move that could not be
verified was not aborted. A successor must now have the copies.
