# What an order still took from calls

**The problem.** In `busy-order` the median call took 1.5 to 2.5 times as long during the order, most of all in its first two seconds. One seed of `upheaval` had waits of seconds.

"Quiet" is groups of 7 on a machine of 32 cores with one disk. "Local" is groups of one replica on four cores of a busy machine. Each figure is of one run.

## Where it came from

| quiet, at a518d950 | the median: before; first two seconds; later, ms | p99, likewise | the order, s |
|---|---|---|---|
| on the disk | 10; 26; 18 to 27 | 20; 50; 40 to 61 | 12.4 |
| in memory | 9; 22 and 16; 12 to 17 | 16; 54 and 39; 22 to 37 | 6.8 |

- **The first two seconds are the tiny moves.** The leaders' pace was a twelfth, and yet 700 went through the logs each second. The room counts moves at once, and a tiny one keeps its place for one wave, where a copy keeps it for ten. Locally the machine lane went from 16 to 31% of its core, and was at 23% for copies alone.
- **The disk is about half of the rest.** After about 8 GiB, the loading included, its flushes turn slow at any share. In one run the share was 17 to 26% and the writes had fallen to a third, and calls still waited 18 ms for one flush.
- **A leader gave up its [shorter gaps](the-wait-on-small-machines.md) as soon as anything moved.** So an order doubled the waits before it had done any work.
- **`draw upheaval 9002` is too much for that disk without its order.** Its calls write 900 MiB/s there. With the order one waited 3.2 s, and with only the four small moves 3.7 s, on a noisier host. Both were in mailboxes, as when the store is behind. With groups of one, its longest wait was 84 ms.

## What each change gained

Local, in memory, at 1.3 times the rates, with two seeds. Before the order the median was 4 to 6 ms, and the p99 7 to 13.

| | the median: first second; later, ms | p99, the mean of six seconds | stall, ms | the order, s |
|---|---|---|---|---|
| before | 13, 13; 11, 8 | 25, 21 | 39, 31 | 7.0, 5.8 |
| a busy group starts up to a third as many tiny moves | 12, 8; 14, 8 | 30, 18 | 44, 27 | 7.7, 5.7 |
| **that, and the gaps stay short** | 8, 8; 6, 6 | 20, 19 | 32, 36 | 7.4, 7.1 |

The first change shows only in the freezes: the tiny moves' median fell from 3.7 and 2.7 ms to 2.6 and 1.8. With groups of 7 the first second's longest wait was 46 to 71 ms with it and 54 to 72 without, in four runs each, and the tiny moves lasted three times as long.
So it was **taken out again,** in the commit after this page's. The second nearly halves the median, and makes the order up to a fifth longer.
The leader counts the time that copies take as idle. That time includes waits for the disk, so it never takes more to be idle than was before the order. This bound was added after those runs.

**Copies also give way while a checkpoint is late,** which is when the next is due before it has been written. No entry's wait shows that, until services sit out their turns for seconds. In `upheaval 9002` it held the share at its floor throughout, as meant.
Its gain is not measured: that seed fails without its order, and with groups of one no checkpoint was late for long (stalls of 83 ms without it, and 74 with).

## With groups of 7

Quiet, with both changes, shortened, and not in turns with an earlier build. **No gain shows there.** Leaders are 70% busy before the order, so their gaps were hardly cut. No call was refused.

| | the order, s | stall, ms | bystanders' p99 | where the longest wait went |
|---|---|---|---|---|
| `busy-order` | 17.6 | 1,196; 71 before the disk turned slow | 43× | flushes of 769 and 186 ms |
| `draw upheaval 9004` | 21.2 | 160; 66 before that | 6.6× | flushes |
| `draw upheaval 9005` | 9.3 | 86 | 2.4× | applying entries, for 44 ms |
| `drain-tiny` | 5.8 | 54 | | |
| `storm` | 5.2 | 1,437 | | the paused leader's successor, with a backlog |
| `peak-freeze --control`, five moves | | 43; the control 24 | 1.0× | |

## Entries evicted for the copies

In `upheaval 9005`, whose values are of 32 and 96 B, the cache is full. Arriving copies are cached in the little room that `Trim` keeps free, so entries had to free it again, by up to 16 chunks each. Locally that was a quarter of the machine lane's time in the order.
It swept 4.9 million records in 518 entries, at 130 ns each: 25,000 in one of ten, and up to 49,000, which is 6.5 ms. Now an entry stops after the chunk in which it reaches 4,096.

That spreads the work, and saves none: 0.77 s against 0.64. **Its gain in waits is not measured.** The one local run with it had a stall of 92 ms and two without had 54 and 49, but the machine was far busier in the first, whose median before the order was 14 to 18 ms against 6.
To save the work, evict the services that have just left first. They stay in the cache for 35 s, and the ring moves hot records round them.

## Rejected

| option | result |
|---|---|
| A pace of down to 1/64 for all moves of a busy group | Local `upheaval 9002`: the median stayed at 21 to 28 ms for 7 s, where it had been at 26 for two, and the order took 17.2 s for 15.5. |
| Copies keep 128 KiB on their way to the disk, not 512 | Quiet: 10.4 s and a stall of 92 ms, with that pace. No gain that shows. |
| That, and the share falls for half the delay | Quiet: the share was 7 to 26%, the median 12 to 22 ms, the stall 69 ms, and the order took 15.1 s. |
| `drain-small` with more copies: only up to 256 or 128 KiB go through the logs | Quiet: 6.2 and 8.6 s, against 4.4. A copy costs the destination's leader 6 to 8 ms, and it was 95% busy. Through the logs the disk takes 750 to 900 MiB/s, which is its limit: 14 times 214 MiB need 3.3 s. |
| Less garbage | Not built. An order makes 400 MB more, so a leader collects every 0.8 s in place of every 3, for 33 ms. Listing Pebble's tables is 90 MB of that, and pages under a third of a MiB are 110. Without both, collections would still take over 1% of the time, and so decide the p99. |

## Wrong guesses

- That the seed with waits of seconds showed a fault of the order. Run the control first.
- That lanes of one replica can be traced on cores that nine share. Every long run in that trace was the kernel's.
