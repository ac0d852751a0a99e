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
