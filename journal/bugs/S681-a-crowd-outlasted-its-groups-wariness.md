# S681: on a slow machine, a crowd outlasted its group's wariness

**How it showed.** `TestACrowdOfLongHandlersDoesNotHoldUpANeighbour` failed once on an overloaded machine: the neighbour waited 10.3 s. The leader's log had entries with three to five long steps each, about 2 s apart.
A [wary](S2-handlers-that-outlast-their-fuel.md) group runs one at most.

**The cause.** A long step makes its group wary for a hundred times its fuel, which is at most 2 s. The first entry of a crowd has seven such steps. Where those take over 14 times their fuel, as handlers that miss
the cache do on a shared core, the wariness was over when the entry was. So the next had seven too, and so on, and the neighbour waited for each service that was before it in its shard.

| the neighbour's wait beside 280 services, in fuel, where handlers take 20 times that | |
|---|---|
| before | 5.5 s |
| wary for as long as an overrun is not made up for | 0.2 s. Not chosen: seven honest steps of 1 ms are an overrun too, so a busy group might run on trial for ever |
| **while there is an overrun and a crowd, the time between two entries counts for 0.3 s at most** | 0.2 s |

A group that is not wary already, or whose entries come sooner than that, does as before.

**The test** is `TestANeighbourDoesNotWaitForACrowdOnASlowMachine`. The one on real processes is unchanged.
