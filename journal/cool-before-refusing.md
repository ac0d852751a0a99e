# Cool before refusing

**The problem.** In release 4810e2f4 the autopilot gave its order 0.6 to 0.8 s after a surge began, and gateways began to refuse after 0.5 s.
So every surge cost calls, even on a grid with room for all of them: 3 to 6% in `cool-unrefused`, and 0.9% in `surge`.

## The design

1. A leader already says, in its answer to a call, that the call or its onward calls will wait for over 50 ms. The router notes the group, and the autopilot reads that note every 10 ms.
2. It then looks at that group every 25 ms. Four new peaks of the backlog, over at least 100 ms in which the group does more work than usual, are a surge (`balance.Surge`).
3. It gives the order at once if moves with little to copy would let the group keep up. Otherwise the slower rule decides, as before.
4. It tells its router which groups it expects to relieve. Their overloads are put off until a call has really waited for 1 s (`router/relief.go`).
5. A plan that shows no quick relief withdraws that word, and the verdict that was put off comes at the next sample.

| not built | why |
|---|---|
| a new frame from a full leader | Its answers already say so, and the order comes after 0.21 to 0.24 s. Load that no client waits for, such as timers, is found by the usual looks |
| the budget's own flag of overload | It needs 300 ms |
| a larger tolerance of the expected wait | That wait assumes that no relief comes. A prototype with 1.5 s still refused in one run of three |
| cancelling moves when a spike ends | Small moves commit 0.1 to 0.7 s after the order, so few would be left to cancel. Reasoned about, and not tried |
| refusing by one measure | [It loses](refuse-by-one-measure.md) |

## On 32 quiet cores

Groups of 7, alternating with 4810e2f4. The workloads were shortened, and `hot-group`'s surge came at second 5. The candidate also has the new planner, the budget and moves through the log.
Starred runs were noisy: the host denied them 105 and 172 s of CPU time.

| | | 4810e2f4 | now |
|---|---|---|---|
| `cool-unrefused --autopilot` | the order, after the surge | 0.61\*, 0.80, 0.77 s | 0.23\*, 0.24, 0.24 s |
| | refused | 7.3\*, 4.6, 5.8% | none\*, none, none |
| | longest wait | 876\*, 737, 852 ms | 637\*, 487, 486 ms |
| | `cooled_s` | 2\*, 2, 2 | never\*, 2, 2 |
| `hot-group --autopilot`, one run | refused; longest wait; `cooled_s` | 2.8%; 736 ms; 2 | none; 533 ms; 2 |
| `hot-group`, with an operator | `cooled_s`; stall | never\*, 1; 612\*, 413 ms | never\*, 1; 435\*, 361 ms |
| `surge --autopilot`, one run | refused; longest wait; `cooled_s` | not run | none\*; 172 ms\*; 0\* |
| `draw wander` 102 and 103 | refused; longest wait | not run | none, none; 669, 404 ms |

The second after a surge has a p99 of 157 to 185 ms, where refusals had left 56 to 100: the calls that were kept have to run. So `cooled_s` stays at 2.
In the noisy `surge` one large service had moved before the surge, which made that run easier.

## What each change gains

In the simulation's scenarios, with one change taken out at a time. A group that is a third busy is offered 1.4 cores more.

| without | then | with it |
|---|---|---|
| the early look | the order comes after 0.77 s. None is refused, since calls wait | 0.27 to 0.32 s |
| the waiting | if relief is held up until 0.8 s after the surge, refusals begin at 0.82 s | none |
| the withdrawal | if no move can help, refusals begin after 1.9 s | under 1 s |
| the other groups' latest rates, as a last resort | if a hot spot has just left those groups, their averages show no room. Refusals begin at 0.46 s, and the order comes at 1.0 s | none is refused |
| the test for more work than usual | machines that are slow for 300 ms lose 7 or 8 of 12 services, in three seeds of three | nothing moves |

The fourth was found by `draw wander`, on groups of one replica: two of three seeds refused 1.5 and 5.1%, after plans that had found no room.

The same comparison on real processes failed. The machine's load was 100 to 330, and every variant refused from none or 4% to over 25%, with no order among them. The order came after 0.66 to 2.0 s without the early look, and mostly after 0.25 to 0.34 s with it.
It did show the price of waiting: where the moves were starved too, calls waited for 1.0 to 1.3 s and were refused all the same.

## False orders

In the simulation, of ten seeds each, so many moved a service:

| that load, for | 100 ms | 150 ms | 200 ms | 300 ms | 400 ms | 600 ms | one burst of 0.6 s of work |
|---|---|---|---|---|---|---|---|
| before | 0 | 0 | 0 | 7 | 10 | 10 | 10 |
| now | 0 | 0 | 1 | 10 | 10 | 10 | 0 |

So spikes of 200 to 300 ms move services more often than before. Bursts no longer do: the slower rule saw a recovery only in a backlog of 1,000 calls, and now gives no order while any backlog shrinks.
False orders were not counted on real processes.

[Plans without luck](plans-without-luck.md) goes on from here.
