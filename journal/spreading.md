# Spreading on a full machine

**The problem.** [crews](crews.md) found that running shards side by side costs a fifth more CPU. On a replica's own machine that is spare. When 28 replicas share 32 cores it is not:
their 112 threads interrupt each other, and each shard's records and guest move from core to core.

`throughput` at 200,000 calls/s for 7 s, on 32 cores, in turn. The first runs were starved by the machine's host, and the first row ran under a profiler.

| | µs a call | answered, 1,000/s | p99, ms |
|---|---|---|---|
| always spreading | 131, 133, 129 | 173, 176, 181 | 602, 590, 532 |
| never | 128, 115, 106 | 155, 182, 199 | 549, 446, 144 |

**The choice** is in `process/crowd.go`: every 200 ms a replica reads how idle the CPUs are that it may use. While other processes take three quarters of them it runs its shards in turn,
unless it then can't keep up and some CPU is still idle. A replica on its own machine always spreads.

**It has not brought that gain.** In [later runs](distance-to-the-roofline.md) at this rate a call took 122 to 126 µs, and all processes together used about three quarters of the CPUs, so the rule was at its threshold.
What it gains by itself was not measured. Half of the CPUs may be the better threshold, if each core is two of them. But never spreading also had twice the median wait, 61 ms against about 30, so that needs a comparison on
every workload.

| signal not chosen | |
|---|---|
| the CPU time that the helpers get, over the time that they take | Waiting for a disk, or stolen time, looks the same, and that is when spreading helps most |
| the threads' time in the run queue | It includes waking an idle virtual CPU, which is as long as a short job |

[Later](a-calls-targets.md#spreading) the one threshold became three: a replica gives up a thread for each quarter of the CPUs that others take.
