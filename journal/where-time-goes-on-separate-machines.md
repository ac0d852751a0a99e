# Where the time goes on separate machines

## The first question

[The last run](four-groups-after-the-redesign.md) left a guess: the hot group queues calls while it uses one core of four, and no profile covers the seconds after the order.
On 32 cores 28 replicas take each other's CPU time, so there a waiting lane can't be told from a starved one, and no hop has a round trip. `draw haul` and `draw crowd` have not run on the redesign at all.

What do the leaders and followers of `four-groups` do just before and after its order, where does a call of `light` wait, and how far are those two draws from their controls?

The smallest cluster for those workloads is again 28 machines of 4 cores, two of 8 and one of 2. It is held for one series, with profiles and execution traces.
