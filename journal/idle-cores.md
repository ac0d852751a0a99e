# Copies on machines of two cores

**The problem.** On [the full grid](where-the-time-goes.md) a quarter to a third of both cores was idle, and copies took a tenth of that. Background work ran only between entries, and its share was that time less a margin.
But there an entry lasts twice as long as its CPU time, since its threads wait for the kernel and the host. So the time between entries was small whatever was idle.

**To see it on one machine:** two groups of one replica, each on two cores that it shares with the gateway and the generator, which stand for the network's tunnel. They carry 215,000 calls a second, with 0.4 cores idle, while a service of 700 MiB moves.
The disks were in memory, and the machine was busy. Each figure is of one run.

## What each change gained

| each row adds to the one above | MiB/s | the median call: before the order; during it, ms |
|---|---|---|
| only between entries | 18 to 20 | 57 to 90; 65 to 91 |
| work also runs during entries, and its share follows the idle cores. At 150,000 calls/s | no gain | 18 to 26; **54 to 74** |
| it steps aside until no goroutine waits. At 150,000 calls/s | no gain | 18 to 21; 23 to 30 |
| the same at 215,000 | 22 to 55; 39 | 40 to 48; 49 to 62 |
| a sender spaces its pages | 47 | 52 to 57; 52 to 89 |
| **waits for a turn are not charged** | **86** | 46 to 77; 57 to 73 |

- **The share** is what work has just had, plus what was still idle, less 0.2 cores. So it settles where only that margin is idle. It needs no model of what a page costs in the kernel, in TLS or in a tunnel. It is never less than the time between entries.
- **Stepping aside.** Whatever an entry wakes is queued on the entry's own processor, and Go lets the other steal it only when that has nothing else. Work that only yields always has. In a trace of one second the entry's helper was runnable for 449 ms, and the log for 224, up to 27 at a time.
  Now work pauses for 40 µs at a time while any goroutine is runnable, which left the helper 85 ms. While the other processor is idle it doesn't pause at all, since that would only wake the other core.
- **Spacing.** A sender that was level asked for no rest, got a whole window at once, and then asked for a rest that it couldn't make up for. It used 22% of the time where its share was 40%.
- **The charge.** One page that waited behind a long entry was charged 120 ms, and so cost a quarter of a second.

## On separate machines

`eight-groups`, with a virtual machine of two cores for each replica. One run each, and not on the same machines: the followers were denied 0.24 cores in the first, and 0.11 in the second. So not all of the gain is this page's.

| | a518d950 | with these changes |
|---|---|---|
| 498 moves; the hottest service; the move of 3.7 GiB | 53; 28; 106 s | 14.5; 17; 70 s |
| the median call: before the order; in its first two seconds | 59 to 72; 194 and 228 ms | 39 to 47; 95 and 81 ms |
| the longest stall | 723 ms | 378 ms |

The large copy's receivers then had a share of 70%, and used it: writing took 9 ms for each MiB. They still had 0.5 cores idle, which one lane can't use. The first seconds' waits were not traced.

## Not chosen

| option | why not |
|---|---|
| Threads of `SCHED_IDLE` for the background lanes, with the rest as above | At 150,000 calls/s the move took 5.9 s in place of 4.9, with the same waits. |
| Such threads with processors of their own, and no budget | Not built. It would delete the turns. But beside other busy processes such a thread has 0.3% of a CPU, a collection waits for it, and an unprivileged process can't raise it again for a move that must hurry. |
| Threads of `SCHED_BATCH`, as with more cores | Without stepping aside the median call took 39 to 52 ms, against 54 to 74. With it they would cost two changes of thread for each turn. |
| Charge a thread's CPU time | It needs those threads, and misses TLS and the kernel's share. A wait for the disk would be free, so the floor would not spare a full disk. |
| Stints of 300 µs | 43 and 44 MiB/s against 22 and 55: no difference that shows. |

With more than two cores nothing has changed: work there has all the time that the group's share allows.

## Wrong guess

That a goroutine which yields every 80 µs has a low priority. That holds with one processor, which has one queue.
