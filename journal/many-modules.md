# Hundreds of modules in a group

**The problem.** A group kept about twelve Go modules loaded, at 26 MiB each, of which 14 were machine code. At 100 calls/s the median wait was 4 ms with 8 modules, 1.8 s with 40 and 11 s with 100.
The benchmarks hid that by giving all services one module.

This page was written afterwards, from the code and from new runs. The steps below were not timed one by one.

## The design

- **A machine builds a module once,** and keeps its machine code and its initialised memory in a file. A replica gives wazero only an outline, and maps the code in its place, so only pages that run take memory.
  Opening a module and running its first handler takes 11 ms, where compiling takes seconds. A lease keeps a later write to the file from reaching running code.
- **The file is written in pieces of 64 KiB.** Linux caches a file in pieces as large as the writes, and maps a whole piece when one byte of it runs.
- **Instances share the image** until they write to it, and are made when they are needed.
- **Loading is in the background,** and a group runs no module that its leader, or a majority, has yet to compile.
- **The budget is in the log.** Deploys, moves and plans respect it. Beyond it, modules [take turns](loaded-modules.md).

## The figures

On a quiet machine of 32 cores. `many-modules` has 300 Go modules on one group of 7, at 3,000 calls/s. All seven were killed at 8 s, and started 0.1 s later. One run of each.

| | target | at first | after [cheaper metering](cheaper-metering.md), among other changes |
|---|---|---|---|
| the p99 of each second before the kill, ms | 50 | 6 to 9 | 4 to 15 |
| a replica's peak memory, deploys included, over 300; MiB | 20 | 5.0 | 4.7 |
| a replica's private, mapped and shared memory 6 s after all were loaded, MiB | | 335, 193, 103 | 316, 134, 113 |
| all are mapped after a restart, s | 10 | 2.5 | 2.2 |
| the longest wait of a call across the kill, s | 3, from the restart | **4.35** | 3.07, so just about |
| `throughput` with 100 modules a group, as a share of its rate with one | 80% | **70%**: 94,000 of 135,000 calls/s | not measured: the run was cut short |

A replay needs modules before the loaders have them, and opened each under the lock that all shards and loaders share. Shards now open them side by side.

## A restart opened them one at a time

A profile of seven restarted replicas showed that the shards opened 85% of the modules, on 0.7 of a core each, while the three loaders had nothing to do. A loader asked the machine lane for each next module,
and that lane was busy with the replay. Now the loaders get all of their work at the start. They also skip a module that a shard has opened, whose 8 MB of code they used to hash again, and reuse their buffers. Those three changes were timed only together.

One replica with 300 modules, on 4 busy cores that it shared with the registry, the gateway and the load. Alternate runs:

| s | before | after |
|---|---|---|
| from the restart until all earlier calls were answered | 2.8; 2.8; 3.4 | 1.7; 1.6; 1.6 |
| the longest wait, from before the kill | 3.5; 3.4; 4.2 | 2.3; 2.2; 2.2 |

Opening a module takes 5 to 7 ms: a third for wazero to read the outline, a quarter to copy the image, and a sixth to hash the code.

## What cold code costs

A class's modules and its groups are both dealt in turn. So on 4 groups `modules = 100` gives each group 25 of them, and `modules = 101` gives each all.

The two handlers of a call took 6.6 µs with one module, and 25 with a hundred in turn. They now take 3.7 and 12.7. Seven replicas pay that difference, so the 80% was missed. [cold-modules](cold-modules.md) goes on from there.

[`host/affinity.go`](../internal/statemachine/host/affinity.go) keeps a module's first services in one shard, so that it runs a seventh of the modules. These runs of `throughput` had 100 modules a group,
and were overloaded. One more with it was stopped at 85 s, where the others took 70 to 79.

| | calls/s | µs of CPU for each | the largest replica, MiB |
|---|---|---|---|
| scattered | 86,000; 92,000; 94,000 | 283; 269; 263 | 978; 971; 978 |
| **together** | 97,000; 91,000 | 251; 262 | 900; 899 |

It was kept for the memory: a module needs fewer instances. Its 4% of CPU is barely outside the noise, and the rate is within it.
