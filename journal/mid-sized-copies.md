# Mid-sized copies, and what bounds a large one

**The problem.** In `busy-order` each replica takes in and gives away about 240 MiB, in 200 services, with a third of a core to spare. That cost it 4 to 5 s of CPU time, and the aim was a third of that.

**The limit.** About 190 MiB go as copies. TLS and the socket cost 0.9 s for each GiB at each end, the write 0.5, and the sender's reading and the last check 0.3 each. So bytes alone are 0.55 s. The 1.3 million pairs are what makes it more.

## Where the time went, and what each change gains

Seconds of CPU time on one replica, from profiles of `busy-order` with groups of one, on a busy machine. Each figure is one run, and runs differ by a quarter.

| | before | after | the change |
|---|---|---|---|
| verifying | 0.53 | 0.08 | Every copy above 128 KiB is summed as it is written, as only those above 16 MiB were. The reading after the takeover still checks every block. |
| writing and landing | 0.89 | 0.70 | A copy of up to 5 MiB has [one table](../internal/storage/store/onetable.go), where it had up to four. Its name is a link, and the folder is flushed once. That pays for the sums too. |
| serving | 0.57 | 0.42 | The unwritten records are laid over the pairs as they are read, and not over a finished page. |
| checkpoints | 0.40 | 0.28 | The one that owns a copy gives it no table of its own. |
| compactions, and cutting out what has left | 0.8 to 1.4 | 0.01 during the order | They wait while services move, for up to 24 overlapping checkpoints. Most of that work is only put off. One that has begun goes on. |
| caching | 0.45 | not told apart | A first round's records are indexed once, and full chunks change their owner. In `BenchmarkOrder`, adopting fell from 0.59 to 0.40 s/GiB, and writing values of 48 B from 8.2 to 6.6. |
| the last check; the network; moves in the log; collecting garbage | 1.7 | the same | |

So an order's own time has about 3.3 s where it had 5.3: **1.6 times cheaper, and not three.** What is left is flat. No function but the system's calls and `memmove` has over 5%, and a pair of 48 B costs 130 ns at the sender and 370 at the receiver.

With the first five changes alone, alternating on that machine, the order took 10.7, 12.7 and 18.8 s. Before them it took 20.2, 19.9 and 19.8, and so outlasted the traffic.

## Rejected

| option | why not |
|---|---|
| Build each table once, and send the file | Not built. Each follower of the source serves about one receiver, not seven. Building once would save it 0.35 s, and the receivers at most 0.2, since they must still walk and sum every pair: a sixth of what is left. All seven would then wait for one sender, where a majority now suffices. |
| The destination's replicas pass pages on, so that a hot source sends once | Not built. On [the full grid](where-the-time-goes.md) it would lower the limit from 0.9 s to 0.2, but the source's followers spent 0.02 cores on serving. It is the next step once they are busy with that. In a swap it gains nothing. |
| Copies share tables | Damage to one would no longer cost only that copy (D38). Their keys lie far apart, so such a table would also be compacted, where each now goes straight to the last level. |
| Copies wait, to land together | A landing costs 0.55 ms. These copies end 100 ms apart, and their mirrors would last that much longer. |
| Cache only the copies whose load pays for it within 10 s | A wrong guess. The rule is given no count of keys for a copy of one round, which I took for a bug. With an estimate, caching fell by 0.22 s, and misses rose by 0.82, in the calls' own path. |
| Drop a copy's pages from the page cache behind it | Built, and in the commit before this page's. See below. |

## A large copy

On a quiet machine of 32 cores with one disk, with shortened traffic, and one run each. The first two are from before the budget [stopped giving way in vain](one-budget.md).

| | the move, s | bystanders' p99 | |
|---|---|---|---|
| `busy-gigabyte`, on a fresh machine | 17.2 | 1.2× | Its hosts denied it much time. |
| `four-gigabytes` | 32.2 | 4.1× | |
| `busy-gigabyte`, on a fresh machine, dropping pages | 20.3 | 1.8× | |
| `busy-gigabyte`, the next run there | 9.1 | 2.4× | |
| `busy-gigabyte`, in memory | 7.6 | 1.1× | **our own limit:** 3 s of CPU time, at a share of 57% |
| `four-gigabytes` | 27.1 | 7.0× | |
| `four-gigabytes`, in memory | 6.8 | 5.5× | **our own limit:** 750 MiB/s for each receiver |

**The disk.** In both runs of `four-gigabytes` it turned slow after about 8 GiB. It then took 220 MiB/s for 13 to 23 s, with the calls' p99 at 25 to 50 ms in place of 7, however far the copy gave way.
Nothing that a replica sees says that this is coming. The last release's fixed 160 MiB/s for each receiver probably ends just before it, and `--rate 160MiB` sets that pace. Neither was tried on this disk.

**The first touch of memory.** On a fresh virtual machine `write` took 4.3 ms for each MiB, where it usually takes 0.5, and was four fifths of a copy. Dropping pages behind the copy should reuse the same few.
But the lane still took 9 ms for each MiB, the whole disk took only 270 MiB/s, and the last check read 7 GiB from it. I suppose that the host then touches fresh memory of its own. Each of the service's first misses would go to the disk, too.

**Not explained.** In three of these runs an entry just after the takeover took 40 to 60 ms at the destination, which is what makes the 5.5×. The first calls open a hundred tables there, so it was probably the growth of the process's table of open files, which has since been mended.
It did not show with single replicas afterwards. But their source stood still for 50 to 100 ms as the mirror began, growing the buffer for its unwritten records. With that sized at once, 12 MiB take 10 to 16 ms in place of 39 to 93, on a busy machine.

## On real processes

New tests cut the power of single replicas while copies are written, named and owned. Others damage a follower's tables after the takeover, and fill a destination's disks while pages wait in memory. They found nothing.
