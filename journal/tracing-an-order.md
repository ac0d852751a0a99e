# Tracing an order

**The problem.** With [one budget](one-budget.md), `busy-order` still had waits of 181 to 684 ms against a control's 34, and its order took 17 to 35 s. Nobody had traced those waits.
On the [full grid](where-the-time-goes.md) the same budget kept moves to a twentieth of the idle time.

## Where the time goes

From Go's execution traces, by the goroutine that held a replica's only processor, in percent of its core. The first pair is a leader of 7 on 32 cores, with its share fixed at a half.
The second is a group of one replica, which also serves, on a shared machine. Each is of one run.

| | leader: before | during the order | alone: before | during |
|---|---|---|---|---|
| applying entries | 36 | 36 | 28 | 32 |
| sockets and TLS | 9 | 15 | 4 | 7 |
| the log | 12 | 8 | 7 | 4 |
| taking pages in, and flushing tables | | 12 | | 11 |
| serving pages | | | | 5 |
| verifying | | 3 | | 4 |
| compactions | | 5 | | 8 |
| checkpoints | 2 | 4 | 1 | 4 |
| collections | 1 | 1 | 1 | 2 |
| all | 62 | 89 | 43 | 81 |

Entries grow during the order, which makes each call cheaper, and that hides the moves' work in the first and third rows. A follower of 7 used 52 to 56% before the order and 60 to 88% during it.

**The roofline.** A replica takes in 245 MiB and gives away as much. That cost 4 s of CPU: 1.1 to take pages in, 1.0 for compactions, 0.6 to serve, 0.5 to verify, 0.4 for checkpoints, and the rest in sockets and collections.
A leader has 38% of a core idle and doesn't serve, so the order needs 9 s of all that time. The bytes alone, at 1.4 s for a GiB, would need 0.9 s.

## What held the core

| for how long | what | now |
|---|---|---|
| 35 to 50 ms, each second | `FreeLeftovers` cut 32 spaces out of Pebble in a row, with no turn. It followed no budget, and so came at any share. | Each flush of the manifest gives a turn. |
| 26 to 43 ms, at 256, 512, 1,024... open files | Linux doubles a process's table of open files, and waits for a grace period. Every thread that opens anything waits too, and an entry opens tables. A program that only opens files showed the same, and nothing once the table was grown beforehand. | `growDescriptorTable` |
| 5 to 10 ms at each end, many in a row | A service of 128 to 640 KiB went through the logs: a scan, six sends, and an entry at the destination. The hottest went first, so the order's first 200 ms were its worst. | In a large order on a busy group they are copies. |
| half of the core, during a backlog | Background work counted as starved after 32 ms, and beside any compaction had a third. Each waiter also took the others' stints for rest, which made that a half. With a collection's quarter, a backlog hardly drained. | Starved after 100 ms. Only a compaction that is 8 checkpoints behind hurries. |
| 3 ms, 15 times a second | A table's, a folder's or the manifest's flush kept the processor. Go's monitor, which would take it away, looks only every 10 ms in a busy process. | `process.BlockingSyscall`. The next trace had none of these among its long runs, but a quieter host and fewer tables too. |
| 2 to 12 ms | TLS for a whole page; up to 32 flushes begun at once; a checkpoint's sorting; making and linking files | Each gives turns. |
| a quarter of the core for 30 to 70 ms | A collection takes 12 ms of CPU. They came every 2 s, in the order every 0.7 s, and twice in its first 200 ms. | The slack is set for 4 s, within the same 80 MiB. |
| 3 to 31 ms, 8% of the time | On 32 virtual cores the host didn't run the CPU at all: `perf` had no samples. That rose with the order's load. | Not ours. |

Other processes had under 1% of a leader's core, and the machine lane never waited for a lock of Pebble's.
The turns alone cut the mean time until a replica next looks at its sockets from 0.64 and 0.91 ms to 0.49 and 0.50, of which entries are nearly half.

## Two kinds of harm, and two signals

With the share fixed at a half, the median call took 60 to 180 ms while small services went through the logs. Once only copies were left it took 22 to 35 ms, against 17 to 23 before the order, with the core 90% busy.
The governor had one signal, the entries' mean wait. So work in the log drove the share to 5 to 15%, which slowed the copies and helped nobody, and 320 of the 490 MiB moved in the last 6 of the order's 20 s.
Denied CPU time did the same on the full grid.

| | signal | |
|---|---|---|
| the share, for work outside the log | the *median* wait of an entry *after the leader has run it* | A full disk or link delays most entries there. If the delay stays for 0.6 s at the floor, it becomes the usual and the work starts afresh. |
| the pace, for work in the log | half the cube of the time that calls leave | It is cut by a backlog, and raised where entries were slow before the moves, since a number of moves at once is a rate only for a given latency. |

Tiny moves have rooms of their own, and the pace no longer counts a copy's bytes. So both kinds run from the order's start.

## Tuning

Groups of 7 on a quiet machine of 32 cores, 24 s of traffic, one run each with a new seed. The pace was still the square, the table of files was not yet grown, and the governor wrote a line to a file at each step, which made it meet those doublings.
Before the order the longest waits were 31 to 36 ms.

| `busy-order` | longest wait, ms | bystanders' p99 | large order, s | urgent order, s |
|---|---|---|---|---|
| a pace of about 0.14 | 108; 108 | 2.1×; 2.1× | 21.2; 15.1 | 0.8; 0.4 |
| the pace fixed at 0.05 | 76 | 1.9× | 12.0 | 0.5 |
| the share fixed at 0.2 | 81 | 2.1× | 19.4 | 0.6 |

So a lower pace was gentler and no slower, hence the cube. A lower share was only slower. In the run of 21 s the share had fallen to 7 to 30% for a delay of 1 ms, so a delay is now judged by all that a call waits for its entry, the gap included.

One `upheaval`, cut to 26 s, filled the one disk of all 21 replicas: entries waited 10 ms for it, at any share. The median call took 100 ms, and one waited 1.2 s in its mailbox, which was not traced. There was no control.
The governor took the new waits for usual, and raised the pace by them. It now goes by the waits before the moves.

With the cube and the grown table, and 21 s of traffic. Before the order the longest waits were 26 to 36 ms. No call was refused, no leader changed, and the largest replica had 803 MiB.

| `busy-order` | longest wait, ms | bystanders' p99 | large order, s | urgent order, s | p99 of the order's first seconds, ms |
|---|---|---|---|---|---|
| stints of 250 µs | 68; 73; 65 | 1.9×; 1.9×; 2.0× | 12.7; 8.3; 9.9 | 0.6 | 50 49 43 41 39 42; 56 45 44 39 39 34; 46 44 29 36 36 46 |
| **of 80 µs, and none during a collection** | 108 | 2.8× | 13.6 | 0.6 | 46 33 30 29 27 37 |

The second row is one run, and its totals are the worst: in its seventh second the followers' flushes rose to 20 to 38 ms, as they do on that disk after some GiB. Until then it had moved 300 MiB, as many as the quickest of the others, with lower waits.
It was chosen for those seconds. That is weak evidence, and it doesn't tell the two changes apart.

`hot-group` took 1.2 s and stalled for 282 ms (one run, before that choice), about as before.

## What stands in the way

- **Collections.** In the order a leader marks for 3% of the time (7 times 49 ms in 12 s), and before it for under 1%. So they probably decide the p99 during the order, and not before. More slack would pass 1 GiB.
- **An entry that opens a copy** takes up to 8 ms, to merge its cache and read its records, and one that makes room in a full cache up to 7.
- **The order's first second** has its longest wait, with 12 to 15 ms in which a leader doesn't run. That was not traced.
- **One disk for 21 replicas** turns slow after some GiB, and giving way then comes too late.
- **Each step of a commit meets a stint.** With stints of 250 µs the median call took 1.4 to 1.7 times as long for that and for the longer entries, at a share of 0.2 as at 0.5.

## Not built

- **The kernel's priorities.** They need a Go processor for each background thread. Calls would then spread over all of those, and the collector would take a quarter of them at full priority.
- **A turn at every read of a background goroutine,** which would cover Pebble's statistics (up to 9 ms). Pebble lets one reader wait for another's block, so an entry could wait for work that waits for the entry.
- **The second of two cores, during entries.** Background work already has both between entries, which on the full grid is about all of the idle time.

## Wrong guesses

- That the gateway and the generator, which have no cores of their own, took the leaders'. They had 0.8%.
- That the longest waits in a traced run were ours. The tracer itself stops a busy replica for 20 to 45 ms every second or two, so waits must come from other runs.
- That the leader's tick blocked. That was the line which we logged from it, and it led to the table of files.
- That the collector was the main cause. It lengthens a backlog, and begins none.
