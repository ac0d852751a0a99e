# Plans without luck

**The problem.** The autopilot plans after 100 ms of a surge. That shows few calls of each service, and it moved those that had had most, which were partly the luckiest.
So its orders fell short, and a second one followed 2 s later. In `draw wander`, two of ten seeds refused 0.33% of their calls.
A scenario failed for the same reason in one of 16 shifts of its timing: services of 6% each were taken for 8.6%, and three moved where five should have.

## The services' loads

`landscape`'s test draws what 100 ms show of a group that is offered 1.5 times its time, with 400 bystanders. Each pair is the load that is measured, and how many times their real load the services are given that seem to have half of it. Means of 20 seeds.

| services; calls a second; skew | before | one fit for all | **a fit for each kind of call** |
|---|---|---|---|
| 500; 10,000; 0 | 1.32, 1.71 | 1.49, 0.97 | 1.49, 0.97 |
| 500; 10,000; 0.3 | 1.33, 1.56 | 1.49, 0.98 | 1.49, 0.98 |
| 300; 14,000; 0.7 | 1.41, 1.10 | 1.49, 0.99 | 1.49, 0.99 |
| 2,000; 14,000; 0.5 | 1.21, 1.93 | 1.51, 1.11 | 1.51, 1.11 |
| 60; 18,000; 0.5 | 1.47, 1.04 | 1.50, 0.99 | 1.50, 0.99 |
| 30; 1,000; 0.3 | 1.45, 1.51 | 1.52, 1.50 | 1.52, 1.11 |

The load was too low because a service whose calls all still waited counted for nothing.
Package `luck` fits the distribution of the true rates to all counts. Drawing each toward the mean, as `gauge` does for quiet services, would do nothing here: one hot service makes all of the variance look real.
`gauge` now discounts its busy services in the same way.

## What else a trace of `draw wander` showed

Each look of the autopilot was logged, on groups of one replica.

| seen | now |
|---|---|
| A plan left a group at 94%, since the others' averages still showed a hot spot that had left: 66% for a group at about 5%. Their latest rates counted only if the group would otherwise stay saturated | They also count if that cools an overloaded group by a tenth more |
| A group that was nearly full can't do 15% more work, which a surge had to show | It is enough that its machines are about as quick as usual |
| A slight excess makes no new peak in two looks, and was left to the slower rule. One order came after 0.86 s | A look counts against a surge only if the backlog has fallen, or the group had time to spare |
| Orders that took a group from 80 to 74%, or with 250 moves from 97 to 88% | A group that keeps up must gain a tenth of `--hot`, or a fifth if another group becomes hot |

These were measured only together, in one run each on a busy machine. Seed 701 at 1.1 times its rates had eight orders with the discount alone, and three with all. Its longest wait fell from 551 to 379 ms.

## False overloads

Two scenarios were run in 16, and then 48, shifts of their timing: a weak destination, and a hot group that has just restarted. Each row adds to those above it.

| | the weak destination fails | the restarted group fails |
|---|---|---|
| at first | 1 of 16 | 0 of 16 |
| the discount | 2 of 16 | 1 of 16 |
| a group that works off a backlog is judged by the calls that come, and the rules above | 3 of 16 | 0 of 16 |
| a small backlog is compared with those of the last second | 1 of 48 | 2 of 48 |
| **a rise within two standard deviations is no news, and a new leader's group must be offered more than it can do** | none of 48 | none of 48 |

**A wrong guess:** that the weak group lost a further service because it was still working off its backlog. It was 72% busy with calls of 20 ms, and such a group is often full for 400 ms by chance.

## What failed: leaving the busiest service at home

In `surge` the busiest service alone takes three quarters of a group. Moved, it took its backlog to cold caches, and that group stood at 91 to 99%: `cooled_s` was 3 on a quiet machine of 32 cores.
So a plan tried moving the others instead, and kept that if no group ended hotter and no more was copied. Staging counted the busiest for half, so that the others were spread.
With groups of one replica and services of 256 MiB, in one run each, the p99s of the surge's first two seconds went from 202 and 127 ms to 155 and 43, and `cooled_s` from 2 to 1.
But with groups of 7 on the quiet machine, one run never cooled, and refused 1.2%. It was not traced. Perhaps the source had no time to spare for keeping that service's staged copy current, and for deleting the others. The rule was taken out.

## On 32 quiet cores

The workloads were shortened. "Discount" is the build with that alone, and "all" still left the busiest service at home. The starred run was noisy: the host denied it 29 s of CPU time.

| | | discount | all |
|---|---|---|---|
| `draw wander --autopilot`, groups of one replica, five side by side | seeds | 701 to 710 | 711 to 720 |
| | seeds with refusals; with a service that moved twice | 2; none | none; none |
| | longest wait | 286 to 2,393 ms | 300 to 550 ms |
| `hot-group`, one run | `cooled_s`; stall | 1; 419 ms | 1; 280 ms, with cheaper freezes too |
| `surge --autopilot`, one run | `cooled_s`; refused | 3; none | never; 1.2% |
| `cool-unrefused --autopilot`, one run | refused; longest wait | none\*; 841 ms\* | not run |
| `blip` at 0.75 of its rate, one run | refused; longest wait | not run | none; 3.8 s |
| `noisy-neighbour`, one run | the quiet services' refusals; their longest wait | none; 49 ms | not run |

Release 4810e2f4 refused 9.9, 5.3 and 6.0% in `cool-unrefused` on the second of those machines.

## Left open

- **A spike of 300 ms still moves services.** When the order is given, after about 0.25 s, it looks just like the surge of `cool-unrefused`. An order after 0.35 s would add some 50 to 70 ms to that surge's longest wait, by reasoning, and that is at its target of 500 ms.
  With groups of 7 the first move commits 0.2 to 0.3 s after the order, so cancelling could work there. But a wrong cancellation would cost refusals.
- A service that clients call, on a group with a surge of hundreds of others, waited 0.8 to 2.4 s. In the two runs that were traced, that was at the gateway. By reading, its window shrinks to one call, and doubles only with each round trip through the busy group.
- Deploys of single services, and revivals, are still dealt by count among the groups that the planner doesn't shun. Only a class's partitions are spread evenly.
