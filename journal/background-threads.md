# Why a copy slowed a leader that had idle cores

**The problem.** While a destination's leader took in a copy, its machine lane went from 20% busy to over 50%, and near the target load to 80%. Yet the profile showed
nearly the same CPU time for calls (1.6 s of 6 before, 1.85 during), and the machine had 1.3 of its 4 cores idle.

Sampling the threads' states showed that they were not blocked in the kernel, on a lock or on the disk. They were runnable: 2.5 to 4 on average, of which 1.3 to 1.6 ran.
An entry wakes several threads in turn. The likely reason for their waiting is that Linux puts a woken thread on a CPU that is running a copy, rather than wake an idle virtual CPU,
and that both had the same short time slice, so that neither interrupted the other.

## Options

Each of eight groups received 600 MiB and gave as much away, at 268,000 calls/s in all, on machines of 4 cores. Each group had one of four settings, and a client of its own
whose waits depend on no other group. The figures are medians over four groups, of the p99 of each second, in ms before and during the copy.

| | first series | second, with no ceiling on the rate |
|---|---|---|
| as before | 16.7 → 29.4 | 14.4 → 17.5 |
| **`SCHED_BATCH` with slices of 20 ms** | 14.8 → 16.8 | 11.9 → 14.2 |
| `SCHED_IDLE` | 15.9 → 22.6 | |
| `SCHED_IDLE`, and 7 of Go's processors instead of 4 | 15.1 → 17.4 | |
| `SCHED_BATCH`, and 7 processors | | 13.0 → 17.4 |
| `SCHED_BATCH` at nice 10, and 7 processors | | 12.8 → 23.7 |

The machines differ as much as the settings do, so this is weak evidence, though it points the same way twice. `eight-groups`, cut to 26 s, then stalled for 101 and 201 ms, against 140, 275 and 293.
An earlier series had run each entry's crews on one core, so that there would be no threads to wake. That was clearly worse: one group fell 7.5 s behind.

**The choice** is `SCHED_BATCH` with long slices ([`process/background_linux.go`](../internal/platform/process/background_linux.go)). Unlike a low priority it starves nothing, which is why
[priorities were rejected](pacing-copies.md#the-cpus) before.

## Wrong guesses

- I expected more processors to help, because a background thread that waits for a CPU holds one of Go's. They made it worse.
- On replicas with one core, `draw squeeze` stalled for 4.5 and 2.1 s with such threads, and 2.8 and 1.0 s without. Go then runs one thread at a time, so there is nothing to
  interrupt, and each change of thread costs. They are not used there.

## What is left

On slower machines the destination of the hottest service still falls behind. In a profile of that leader, at the worst moment of a shortened `eight-groups`, the machine lane was 91% busy and the process used 1.8 cores:
0.45 for handlers and the rest of their calls, 0.3 to read copies back, 0.1 to write others, and under 0.1 to apply the mirror. No one part stands out. In a full run the same moment put the group
[2.8 s behind](earlier-figures.md#on-separate-machines).

Nothing yet slows a leader's copies when its own calls begin to wait. That is the next thing to try: a rest for the puller and the verifier that follows the lane's load, at the destination only.
The rests that were [removed](overload.md#copies-no-longer-rest) followed the whole host's idle time, and also slowed the source.
