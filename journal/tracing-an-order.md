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
| 5 to 10 ms at each end, many in a row | A service of 128 to 640 KiB went through the logs: a scan, six sends, and an entry at the destination. The hottest went first, so the order's first 200 ms were its worst. | In a large order on a busy group they are copies. |
| half of the core, during a backlog | Background work counted as starved after 32 ms, and beside any compaction had a third. Each waiter also took the others' stints for rest, which made that a half. With a collection's quarter, a backlog hardly drained. | Starved after 100 ms. Only a compaction that is 8 checkpoints behind hurries. |
| 3 ms, 15 times a second | A table's, a folder's or the manifest's flush kept the processor, since Go's monitor looks only every 10 ms in a busy process. | `process.BlockingSyscall` |
| 2 to 12 ms | TLS for a whole page; up to 32 flushes begun at once; a checkpoint's sorting; making and linking files | Each gives turns. |
| a quarter of the core for 30 to 70 ms | A collection takes 12 ms of CPU. They came every 2 s, in the order every 0.7 s, and twice in its first 200 ms. | The slack is set for 4 s, within the same 80 MiB. |
| 3 to 31 ms, 8% of the time | On 32 virtual cores the host didn't run the CPU at all: `perf` had no samples. That rose with the order's load. | Not ours. |

Other processes had under 1% of a leader's core, and the machine lane never waited for a lock of Pebble's.
The turns alone cut the mean time until a replica next looks at its sockets from 0.91 to 0.49 ms, of which entries are half.

## Two kinds of harm, and two signals

With the share fixed at a half, the median call took 60 to 180 ms while small services went through the logs. Once only copies were left it took 22 to 35 ms, against 17 to 23 before the order, with the core 90% busy.
The governor had one signal, the entries' mean wait. So work in the log drove the share to 5 to 15%, which slowed the copies and helped nobody, and 300 of the 490 MiB moved in the order's last 6 s.
Denied CPU time did the same on the full grid.

| | signal | |
|---|---|---|
| the share, for work outside the log | the *median* wait of an entry *after the leader has run it* | A full disk or link delays most entries there. If the delay stays for 0.6 s at the floor, it becomes the usual and the work starts afresh. |
| the pace, for work in the log | half the square of the time that calls leave | It is cut by a backlog, and raised where entries are slow anyway, since a number of moves at once is a rate only for a given latency. |

Tiny moves have rooms of their own, and the pace no longer counts a copy's bytes. So both kinds run from the order's start.

## Not built

- **The kernel's priorities.** They need a Go processor for each background thread. Calls would then spread over all of those, and the collector would take a quarter of them at full priority.
- **A turn at every read of a background goroutine,** which would cover Pebble's statistics (up to 9 ms). Pebble lets one reader wait for another's block, so an entry could wait for work that waits for the entry.
- **The second of two cores, during entries.** Background work already has both between entries, which on the full grid is about all of the idle time.
- **Pausing background work during a collection.** By arithmetic it shortens that by a third, and it needs another of the runtime's insides.

## Wrong guesses

- That the gateway and the generator, which have no cores of their own, took the leaders'. They had 0.8%.
- That the longest waits in a traced run were ours. The tracer itself stops a busy replica for 20 to 45 ms every second or two, so waits must come from other runs.
- That the collector was the main cause. It lengthens a backlog, and begins none.
