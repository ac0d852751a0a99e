# Compiling in a child

**The problem.** A replica compiled in its own process. That took a second from its calls ([S4100](bugs/S4100-compiling-stopped-a-moves-destination.md)), and memory with no bound
([S4101](bugs/S4101-a-small-module-took-all-of-wazeros-memory.md)). The aim is that new code adds at most 25 ms to its neighbours' longest wait, on one core and on two.

**How it was measured.** `workloads/new-code.toml` moves 12 modules to a group that is half busy. It ran with one replica in each group, on 4 cores of a machine that others were using.
The generator, the gateway and the registry shared those cores. The figures are the longest wait of any call, in ms, before the order and after it. Groups of seven were not measured.

## Options

With one core, on a disk whose flushes sometimes took 200 ms. So the figure after the order is that of its first second, which was the worst but for such hitches. One run each.

| | before | after |
|---|---|---|
| in the replica | 21 | 4,352 |
| a child at nice 10 | 16 | 85 |
| at nice 5 | 31 | 63 |
| with `SCHED_IDLE` | 89 | 69 |
| at nice 5, and one module sent at a time | 27 | 26 |

So the child removed the seconds, whatever its priority. The rest was 30 MB of code passing through the log at once, and the registry now paces that at 15 MiB a second (`registry/deliveries.go`).
To send the next module when the last is compiled would need no pace, but one that fails to compile would then hold up all others.

At three times the load, nice 5 let the group fall 5.7 s behind in its one run, though another process may have had the core too. Nice 10 and `SCHED_IDLE` kept up. `SCHED_IDLE` would never finish on a full core, so the choice is nice 10, with one thread.

With the grid's files in memory, so that no flush hides anything:

| | one core | two cores |
|---|---|---|
| in the replica | 32 → 3,766 | 5 → 54 |
| the child has time slices of 20 ms | 9 → 22, 17 → 30, 23 → 48 | 12 → 20, 11 → 45, 14 → 30 |
| **of 0.5 ms** | 19 → 32, 6 → 26, 5 → 26 | 14 → 35, 18 → 34, 32 → 42 |

On one core the short slices cut the worst call's wait for a CPU from 6 to 12 ms to under 3. On two, the runs don't tell the two apart.

A deploy, an upgrade and an import in a row, with slices of 20 ms and on the disk, gave 13 → 21 on one core while they lasted, against 24 → 872 before. On two cores they gave 18 → 16.

## How it works

- The child writes the cache's file, and offers the same bytes on a pipe. The parent reads those only if it can't open the file. So a full disk costs no compilation.
- It may use 2 GiB and 10 minutes. That is more than a gateway's check allows, since a replica must take what is stored. The kernel ends it first if memory runs out.
- One that has had less than an eighth of a core after 15 s is begun again at the node's priority. Without that, a test on full cores took 33 s, and a large module would outlast the minute that a deploy waits.
- A gateway's check and a rollout's rehearsal use the same child.

## What it costs

- The 12 moves took 7 to 12 s on one core, against 4.0, and about 6 s on two, against 4.5. Modules that the destination's cache has already now come at six a second.
- On a core that stays over 88% busy, a module that needs over 2 s is compiled at its neighbours' cost after all.

## What is left

- A module is one entry, which takes 5 to 19 ms to apply for 2.5 MB, and often starts a collection. That is most of the remaining wait, and it grows with the module: one of 16 MiB was not measured, and should miss the aim. It [now comes in parts](at-the-limits.md#new-code-on-a-busy-group).
- A module whose initialisation fills far more memory than its code has bytes is initialised again in the replica, for up to a second.

## Wrong guesses

- I expected the priority to decide the result. The burst of code in the log mattered more.
- Checking every module with both compilers would be simpler than `rewrite.IsIntricate`, but would make each deploy about three times as slow. It was not built.
- With one validation before both compilers, wazero's first runtime was an interpreter, which doesn't store its version. The compilers that followed then raced for that. An existing test caught it.
