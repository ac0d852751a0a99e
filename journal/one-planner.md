# One planner

**The problem.** A model tried sixteen situations from other systems' public bug reports on release 4810e2f4, and ten failed.
Seven have pages: [A1](bugs/A1-one-long-move-stopped-the-autopilot.md) to [A7](bugs/A7-an-undone-drain-went-on.md). The other three were:

- A destination with weaker machines was overloaded, and the rest of 30 minutes then forbade the way back.
- Two services took 130% of their group, the others were 20% busy, and most plans said that no group had room.
- A leader that had just restarted reported no load, and its hot group was given more.

They have one cause. A plan knew one number for a group, its busy time, and believed it. Disk, memory and modules had each been added as a separate loop, and deploys only counted services.

## The model

| | use | capacity |
|---|---|---|
| CPU | the time spent applying entries, with the calls that wait or are refused | 1, divided by a slowness that is learned |
| the log | the bytes of entries, likewise. A service's part is that of the messages that reached it through the log | the entries that may be in flight, times a full entry, over the time of a commit |
| disk, memory, modules | as before | as before |

One loop relieves any of these, the worst pressure first, and one function chooses every destination. Health is the number of missing replicas, and the time of the quickest of the last eight commits.
It is relative to the other groups, or a grid that had lost a zone could not be balanced.

`landscape` measures, `balance` plans, and `autopilot` acts. None has a clock or a socket, so the simulation runs all three.

Deploys and revivals are still dealt out by the registry, which alone can check budgets in the same step. The planner tells it which groups to shun. Nobody knows a new service's load, so there is nothing more to plan.
A revived service's size is in its backup, and is not used: `revive` still tries another group when one fills up.

## The log's capacity

| tried | in A2: calls of 512 KiB, flushes of 60 ms |
|---|---|
| 4 entries of 1 MiB for each commit | 40 MB/s. The group refused a third of its calls at 20 MB/s, so it looked half used, and nothing moved |
| **the same, with the measured size of the entries that had no room for the next input** | The autopilot moved 4 of the 8 services, and failures went from 250 in 15 s to none |

**A wrong guess:** that a full entry has 1 MiB. A second call of 512 KiB doesn't quite fit.

Small entries commit sooner than full ones, so an idle log's capacity is overrated. A plan believes it only up to that of the best busy log, or four times its own use.
Not measured at all: a store that can't keep up with what handlers write, while the log has room.

## Rarely called services

1,500 services, with calls at random, in `gauge`'s test. A figure is how many times their real load the services are given that seem to have the top third. The first of each pair is after 30 s, and the second after 10 minutes.

| calls a second | the last 2 s | the window that suits each | **and drawn toward the mean** |
|---|---|---|---|
| 0.13 each | 5.5, 5.1 | 1.7, 1.2 | 1.0, 1.0 |
| 2 each | 1.6, 1.6 | 1.2, 1.2 | 1.0, 1.0 |
| skewed, up to 5 | 1.9, 1.9 | 1.1, 1.1 | 1.0, 1.0 |
| 0.2, and half idle | 4.0, 4.1 | 1.5, 1.2 | 1.0, 1.0 |

On real processes A5's plan now promised 53%, and gave 51%. It takes 771 moves, where the false one had 185.

**What failed:** taking the short window whenever it held 8 calls. At 2 calls a second some service always has that many by luck, which left 1.5. The short window now needs more calls than chance explains.

## Weak machines

| option | |
|---|---|
| count cores | Says nothing of their speed, or of neighbours |
| each group's fuel for a second of work | Depends on the handlers as much as on the machines, and an idle group looks slow. Reasoned about, and not built |
| take back any move whose destination is then overloaded | A surge that follows a move would send services to and fro. Not built |
| **compare what the same services' fuel costs before and after** | More calls don't change that price. It needs one mistake to learn |

The order carries the price, and the registry keeps it while the service rests, so any gateway can judge it. If the new group is full, and the price is 1.5 times as high, those services may move once more, as a last resort.
The group's slowness then holds for an hour. With eight busy loops on a group's core, real processes measured 1.9, and took back 2 of 6 moves.

A mistake that leaves its destination hot but not full is not taken back. Nor is one in the amount of load.

## Services that seem too large

A saturated group's offered load is a guess, which repeated calls inflate up to four times. Before, only an idle group was given such a service. Now any move is made that lowers the worse of its two ends, if the destination keeps up.
A group under 30% also gets a service that fits by its share of what the source gets done. If that service really needs more, the group is overloaded, though less than the source was.

Of 40,000 drawn grids, one showed that such a guess could then count as an overload of the destination, and excuse a move to a sick group. Only an overload from before the plan now does.

## Several orders at once

Only the ends of a move wait for it, and for 10 s at most. Plans count moves under way as done. **The simulation found the flaw in that:** a group whose move was stuck looked cool, and was given more. Such a group now gets nothing.

## Leaders

A gateway asks for the hand-overs that lower the sum of the squares of the zones' and the machines' numbers of leaders. That ends, and gateways that see the same ask the same.
Breaking the replicas' ties by the group's number would be less code. But it would not bring leaders back to a zone that has returned, and a replica doesn't know its machine's other leaders.
In A6, seven leaders in one zone became 3, 2 and 2.

## What it costs

`BenchmarkLargeGrid` plans for 140 groups and 300,000 services. That is without the questions to the groups, which were not measured at that size. Three alternating runs, on 4 cores of a busy machine:

| overloaded groups | before | now | moves, in both |
|---|---|---|---|
| 14 | 364 to 448 ms | 14 to 15 ms | 4,953 |
| 70 | 1.6 to 2.0 s | 51 to 55 ms | 7,912 |

The old planner copied the grid for its trials, and sought a destination for every service even after it had reached its target.

**No gain:** dropping the moves that a later one makes needless. `BenchmarkRelief` copies 493 to 497 MiB without it and 495 to 498 with, since its group is overloaded, and then the small moves are kept as the first relief. It acts only on groups that keep up.

The benchmarks were cut down to three groups of one replica on those cores, with `--autopilot`, and `surge`'s services to 128 MiB. Runs alternated.

| | | before | now |
|---|---|---|---|
| `hot-group`, 7 runs | the order, after the surge | 0.65 to 1.9 s | 0.59 to 0.78 s |
| | refused | 2.7 to 7.9% | 2.8 to 4.4% |
| | `cooled_s` | 2, 2, 2, 3, 3, 5, never | 2, 2, 2, 4, 4, 4, never |
| | longest wait | 592 to 798 ms | 649 to 957 ms |
| `surge`, 3 runs | refused | 0.0 to 0.5% | 0.1 to 0.2% |
| | `cooled_s` | 2, 2, 2 | 2, 2, 2 |
| | longest wait | 376 to 442 ms | 327 to 362 ms |

All three groups of that `hot-group` end at 70%, with a p99 near the 100 ms that `cooled_s` asks for, so single seconds decide it. Neither workload was run at its full size.
