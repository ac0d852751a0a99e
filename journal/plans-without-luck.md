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
