# An autopilot that is ready

**The problem.** With d62a20c, `surge --autopilot` had not cooled after 30 s, and callers waited 7.3 s. Two things took the time. The autopilot noticed late: it looked once a
second, twice, at a load that is itself an average of seconds. And then it began to copy 384 MiB off a group that had no CPU to spare.

## Noticing

"Local" below is `hot-group` cut down to 3 groups of one replica, on 4 cores of a busy machine. Each figure is of one run.

| | the order, after the surge | `cooled_s` | longest wait |
|---|---|---|---|
| a look each second, at the groups' averages | 3.8 s. At 1.6 s it saw the backlog, but by the average "no group is busier than 75%" | 7 | 2.6 s |
| **a look each 200 ms, at running totals** | 0.74 s | 2 | 0.84 s |

Both runs had waves, and neither had admission by delay, so this is the gain of noticing alone. A leader reports totals of its busy time and of each service's fuel and calls. The difference of two readings is the
load of just that time. Only a group that was found pressed is asked for all its services.

The plan was that leaders should tell the gateways. That signal exists, for admission, but it comes when waits have passed 400 ms, which at 1.2 times a group's capacity takes 2 s. Three looks in a row at over 90% take
0.6 s at any overload, and the loads need that long to be measured anyway. So the autopilot asks.

Once calls are refused, backlogs stop growing, and no longer show what is offered. Each refused call is therefore priced like those that its service ran, up to four times its load in all: a client that insists would make any service too large to fit anywhere.

## Staging

A staged move is an ordinary one with a flag, and no new phase: clients compare phases by their order. It keeps its number when an order finishes it, since both ends know it by that, so it belongs to two orders.

Nobody knows whose calls will surge. Staging only what a uniform surge would move was reasoned about, and dropped: in a group with many small services that is nothing, and then one large service surges. So every service of over 32 MiB with 5% of a warm group's load is staged.
Each goes where it would fit if the group grew to be full.

## What went wrong

- With one replica on one core, the leader also serves the copy. Staging took that group from 46% to 99% busy, and its p99 from 20 ms to 250 ms, and the autopilot then relieved the overload that it had made.
- A staged service that was a little too busy for its destination's ceiling of 67% would have been copied afresh to another group. A saturated group may now fill one that has the copy to 85%.
- **On one core, background lanes never yielded.** Entries yield twice a millisecond, and a copy then kept the CPU until Go took it away. Those lanes now yield between their functions, and a scrub's step is 1 MiB, not 16. The two were measured
  only together. Moving 384 MiB between two single replicas, alternately, on a busy machine: the worst second's p99 was 193, 185 and 204 ms before, and 120, 149 and 77 after; its median 114, 112 and 113, and then 49, 49 and 39. The move took as long.

## On 32 quiet cores

Groups of 7, one run each, with the workloads cut short. These are from before background lanes yielded, and before the gateway's long waits after a refusal were mended.

| | target | measured | where the time went |
|---|---|---|---|
| `hot-group` | cooled in 2 s; stall 500 ms | 8 s; 6.2 s | All 40 were committed in one wave, after 1.4 to 1.7 s, and refusals ended in the third second. Two later seconds had a p99 of 125 and 140 ms. One call waited 6.2 s outside the groups, and the next longest 861 ms |
| `hot-group --autopilot` | | 6 s; longest wait 1.3 s | The order came after 0.66 s, and the commits 1.6 s later. One later second had 115 ms |
| `surge --autopilot` | 3 s; longest wait 1 s | not in 12 s; **742 ms** | The order came after 0.72 s, and finished two of three staged moves in 0.84 s. Calls were refused in one second only. The p99 then stayed at 93 to 147 ms |
| `storm` | 5 s; 1 s | 7.4 s; 7.4 s | Three quarters of the moves were committed within 4.5 s. Some calls were held between client and gateway, and released together |
| `drain` | 20 s | 22.1 s | 1.1 s for each wave, with a p99 of 100 to 940 ms. The worst wait was for a destination's entries |
| `draw squeeze 77001`, times 1.4 | cools | not in 16 s | At that scale the group refused calls before its surge, and the order leaves it near its limit. Small moves took 1.2 s, and 379 MiB unstaged 9.2 s. Refusals ended after 13 s |
| `demo`, on 2 cores | relief | cooled in 1 s | |

`cooled_s` is now mostly a question of the p99 of a one-core group that is 60% busy. A single replica has 50 ms there with no move at all, so any background work takes it over 100.

**What staging costs a group that never gets hot.** In `surge`, the p99 rose from 20 to 30 ms to 90 to 180, for 20 of the 23 s after 1.1 GiB were ordered staged. It then fell back to 32 ms.

## Again, on a starved machine

With both of those changes, one run each. The host denied these runs 48 to 279 s of CPU time, against at most 8 above, so the two tables can't be compared.

| | measured |
|---|---|
| `hot-group` | cooled in 4 s, with a stall of 1.4 s. The wait of 6 s was gone. A destination refused calls in the last 3 s |
| `surge --autopilot` | not cooled in 12 s, with a longest wait of 1.2 s. It ordered 102 moves, of which only one was staged, and one took 19 s |
| `storm` | 27.6 s, with a stall of 6.7 s. The whole machine was overloaded |
| `draw squeeze 77002` | not cooled in 20 s. Its large service was committed only after the traffic, 40 s from the order |

**Yielding has a price.** Off an overloaded single replica, 192 MiB were committed after 7.8 s with it and 3.9 s without, in one run each. An urgent copy should not yield, but a lane doesn't know that it serves one. That is open.
