# A5: a plan overrated rarely called services

**Found by** a model that tried other systems' public bug reports on release 4810e2f4, and had written none of the code.

**How it showed.** A plan for 1,500 equal services promised 53% of relief, and gave 12%.

**The cause.** A service's load was that of the last 2 s, so the plan picked those that had just had a call.

**The fix.** Each service is judged over a window that holds enough of its calls, and what chance explains is discounted. See [one planner](../one-planner.md).

**The tests.** `TestTheServicesThatSeemBusiestAreNotMuchOverrated`, in `host/gauge`.
