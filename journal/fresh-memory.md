# Fresh memory and the sweeper: two pauses that no turn could shorten

**The problem.** In `busy-order` a leader "did not run" for 12 to 15 ms at a time, and [nobody knew why](tracing-an-order.md#what-stands-in-the-way). Go's tracer adds pauses of its own.
So this time `perf` sampled the replicas 2,000 times a second, and the samples were searched for the longest stretches without a call's turn.

"Local" is groups of one replica, each on a core of a very busy virtual machine, in memory. "Quiet" is groups of 7 on a machine of 32 cores.

## A huge page takes 10 ms

Arriving copies make the cache grow, by one huge page at a time. A virtual machine that has never used that memory has its host find 512 small pages first. That was one system call of 10 ms, which kept Go's only processor.
Locally it was 19 of one leader's 22 longest stretches, and 4 to 16% of its core. No budget was charged for it.

The kernel can interrupt the clearing. A test program woke every 300 µs beside a thread that got 100 huge pages, twice:

| | wakings that took over 2 ms | CPU time for 2 MiB |
|---|---|---|
| a huge page, on a thread of equal priority | 12; 31 | 6.5; 7.0 ms |
| **on one of a low priority** | 0; 2 | 5.9; 6.3 ms |
| small pages, 16 at a time | 5; 4 | 7.8; 9.8 ms |

Small pages would also make [each call dearer](waiting-for-memory.md). So a thread of a low priority now touches the page (`process/touch_linux.go`). It never has a processor of Go's: with one, it would stop the whole process while it waits for a crowded CPU.
It uses a plain write, which locks only its own mapping. `MADV_POPULATE_WRITE` locks all of them. Afterwards no stretch had more than 4.5 ms of clearing, and that in pieces.

This gains nothing on memory that has been used before, as in all but a machine's first run. If the thread falls behind, the cache takes small pages, as it did before.

## The sweeper makes a process deaf

After each collection Go's sweeper frees the garbage, and yields after every ten spans. But Go looks at sockets only when *no* goroutine can run, or every 10 ms. So on one processor nothing was received until the sweep had ended: for 7 to 9 ms locally.
An entry that gave a turn waited as long. An order has a collection every second.

Go also looks at the sockets whenever it has stopped the world. So while it sweeps, a goroutine now calls `runtime.ReadMemStats` every 250 µs (`process/collector.go`). That takes 2 µs in a small process.
With two processors it would interrupt the other, so it is only for one. An overloaded local core answered 87,000, 98,000 and 77,000 calls a second with it, and 77,000, 75,000 and 84,000 without, in turns.

## Memory

- **The C library's arenas.** In a build with cgo, each thread's arena kept the most that it had ever held of Pebble's blocks. While all values were read back, a local replica had 1,015 and then 830 MiB. With one arena it had 758 at most. During the order both had 740.
- **Pages in transit.** [Passing pages on](passing-pages-on.md) raised a follower's live heap from about 35 to 70 MiB in an order, and each page from 341 KiB on took a whole MiB. Smaller ones were garbage. There are now six sizes. **That these two take back the 951 MiB of groups of 7 is not measured.** Without them, the short quiet runs below peaked at 778 to 888.

## With groups of 7

Quiet, in memory, 19 s of traffic, with one build that had switches (the branch `experiment/order-pauses`). The variants took turns, with a new seed for each round. The first round had a noisy host and fresh memory. It had neither change of the last section.

| | the order, s | longest wait, ms | bystanders' p99: before, during, ms | p99 of the order's first second, ms |
|---|---|---|---|---|
| as it was | 13.0; 5.2; 6.4 | 112; 47; 74 | 31, 81; 18, 34; 17, 42 | 72; 36; 39 |
| **both pauses mended** | 8.8; 5.4; 5.3 | 90; 46; 50 | 23, 62; 12, 31; 14, 32 | 74; 36; 35 |
| that, and a third as many tiny moves at once | 9.2; 5.4; 5.9 | 85; 78; 49 | 25, 54; 11, 52; 11, 34 | 43; 62; 28 |
| that, a third as many of all moves, and 45% of the share | 12.5; 9.8; 9.1 | 93; 53; 42 | 24, 51; 16, 36; 12, 27 | 34; 28; 25 |

The p99 fell in all three rounds, before the order too, so **the ratio is no better:** 2.3 to 2.7, where it was 1.9 to 2.6. The two changes were not timed apart. In the later rounds the memory had been used, so those should show the sweeper's.

## Time traded for calls: not kept

The order may take 15 s, and takes 5 to 6. But the median call takes twice as long during the order *at half of the share too.* In the first second the gap between entries grows from about 2 ms to between 4 and 7, since the tiny moves raise the busy share. Later a third of the entries are hurried by moves' messages.

A second series (the branch `experiment/held-gap`) also held the gap at what it was before the order. Its host was noisy throughout.

| | the order, s | longest wait, ms | bystanders' p99 |
|---|---|---|---|
| both pauses mended | 9.1; 8.5; 6.4 | 102; 134; 49 | 2.7×; 2.0×; 1.8× |
| the gap held | 7.6; 7.3; 7.4 | 69; 64; 72 | 2.0×; 1.6×; 2.1× |
| that, with fewer moves and the lower share | 14.0; 11.0; 12.0 | 73; 55; 63 | 1.6×; 1.6×; 1.8× |
| the same on the disk | 17.0; 22.6; 17.4 | 237; 961; 234 | 3.4×; 39×; 6.5× |

The slower order has a lower ratio in five rounds of six, and never reaches 1.5. On the disk it misses the 15 s, and still meets slow flushes. Holding the gap may gain a little, but the runs differ by more than that, and nothing shows what it costs a group that has no time to spare. **It is the thing to try next, on a quiet host.**

## What is left

- **Collections.** Marking takes a quarter of a leader's core, and its handlers then run a third slower. The one such spike that was sampled, 5 s into the order, had both leaders marking and one in a checkpoint. A quarter of the live heap is the table of each service's callers, which has pointers.
- **Entries that start mirrors or open copies** still take up to 6 ms locally. A tiny service costs its source 0.3 ms, most of it in Pebble's seeks, though its pairs are in the cache.
- **Services that have left** keep their room in the cache, so a swap nearly doubles it. To evict them would save about 200 MiB, but costs 130 ns a record in entries, and gains no time on used memory. It was [built later](arriving-warm.md), between entries.
- **`busy-gigabyte`** was only profiled, with groups of one. The receiver's core was 75 to 90% busy throughout the first round, so a higher share could gain a third at most. The later rounds and the mirror took 0.4 s, and the reading after the takeover about 1.8. Only less CPU time for each byte would bring it to 5 s.

## Wrong guesses

- That a leader which does not run is waiting for its host's CPUs. Here it was in a system call of its own.
- That a gentler order must lower the median. See above.
- That the watch on the sweeper could end when nothing else can run. On a full core something always can, so it also ends after 50 ms.
