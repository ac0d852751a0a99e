# What the fixes of format 28 cost

409739d9 and a build with most of the fixes ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else. Neither had its profile.
Both had one module, and one cache of compiled code for all nodes. `throughput` was cut to 15 s, and `hot-group` to 25 s. Every run passed.
A star marks a turn in which the machine was denied over 20 s of CPU time in its minute.

| workload | figure | 409739d9 | with the fixes |
|---|---|---|---|
| `throughput` | CPU for a call, µs | 99.7\*, 92.5\*, 92.7 | 92.2\*, 92.6\*, 94.2 |
| | p50, ms | 87\*, 49\*, 41 | 69\*, 59\*, 46 |
| | p99, ms | 428\*, 101\*, 99 | 196\*, 135\*, 89 |
| | calls rejected | 238,528\*, 0, 0 | none |
| `hot-group` | CPU for a call, µs | 787\*, 789\*, 783 | 804\*, 803\*, 799 |
| | stall, ms | 215\*, 194\*, 194 | 201\*, 180\*, 173 |
| | the order, s | 1.33\*, 1.04\*, 0.97 | 0.99\*, 0.97\*, 1.04 |
| | until it has cooled, s | 1, 1, 1 | 1, 1, 1 |
| | largest replica, MiB | 314, 313, 314 | 315, 311, 320 |

A call of `hot-group` costs 2% more CPU time, in each pair. I didn't look for which fix does that. The other differences are within what the denied time explains.

Not measured here: queries, large orders, catch-ups on a busy grid, and new code on separate machines. Each bug's page has what else its fix costs.

## What testing the fixes showed

Nine models that had written none of the code each tried to break some fixes, for 10 to 30 minutes. **Each found something that a fix had broken, or a way round it,** though the fixes' own tests and scripts had passed.
The bugs from L5300 on are theirs. Most had one of two causes:

- A fix bounded or refused something for everyone, to stop one misuse (P5421, P5382, S5380).
- A fix trusted a new piece of evidence that can be out of date (L5360, L5341).

Changing the code also changes the course of every simulated scenario. That alone showed three bugs: S5201, P5202 and P5203.
