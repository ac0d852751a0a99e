# Direct writes and compression for copies: both rejected

**The problem.** On separate virtual machines a receiver spent 5 to 10 ms on each MiB of a large copy, three quarters of it in the kernel's `write`. That held 3.7 GiB to 70 to 124 s, where the target is 40.
On a shared disk the logs' flushes also wait for copies. Those already [write back steadily](tables-in-one-pass.md#the-disks-own-limit), with 512 KiB in flight, so few of their pages are ever dirty.

## Writing past the page cache

It is in the commit before this page's: `O_DIRECT`, with one buffer of 512 KiB on its way while the next is filled. One run of each, with the same build.

| | through the cache | direct |
|---|---|---|
| a receiver's CPU time for a GiB, on a machine whose memory has been in use: building and writing; all of it | 1.45; 2.9 s | 1.12; 2.4 s |
| there, 500 MiB between groups of 3 on a busy disk: the move; bystanders' p99 | 3.3 s; 1.8× | 5.2 s; 9.5× |
| eight groups on separate machines, 3.7 GiB: a receiver's time in writing the first round | 5 to 20 ms/MiB | 2 to 6 ms/MiB |
| the first round, at two receivers; the later ones | 75 and 95 s; about 5 s | 65 s; **20 s** |
| the whole move | 85 s | 92 s |
| `busy-gigabyte`, on 32 cores with one disk: as a fresh machine's first copy of that size; as a later one | 24.8; 9.1 s | 25.0 s; not run |

The first round is cheaper, and its senders then set the pace. But a later round looks up the pair that each of its keys replaces, and now reads that from the disk: 50 ms for each MiB. After the takeover the service's
first misses go to the disk too, on the lane that runs its neighbours' calls. And the reading that checks the tables fills the page cache after all.

**What is slow there is fresh memory, not the cache.** A write costs 0.55 ms/MiB where the memory has been used before. A virtual machine that has yet to touch a page, or has given it back to its host, pays ten times that, whoever fills it.
To leave the state out of memory only moves that cost from the copy, which has a budget, to the calls, which don't.

Not tried: direct writes only for a service that nobody calls. Moving such a service relieves nobody.

## What stands in the way

One run each on a quiet machine of 32 cores, with shortened traffic and the grid's files in memory.

| | took | target | bound by |
|---|---|---|---|
| `busy-gigabyte` | 8.1 s, and bystanders' p99 0.95× | 5 s | A receiver needs 2.6 s of CPU time, at a share of 56%: 4.6 s. The rounds, the mirror and the last reading add 2.7 s. |
| `four-gigabytes` | 11.6 s; on another fresh machine 18.1, with a replica wiped near the end | 10 s | Fresh memory: in the slower run the receivers' lanes were writing for 90% of the time, at 4.6 ms for each MiB. |

On that machine's disk both wait for the logs' flushes, since 14 or 6 replicas share it.

## Compression

Seconds of CPU time for each GiB before compression, with `klauspost/compress`, on one core of a busy machine. The orders are generated JSON of 250 bytes with random ids, the records have a random id, a count and a time, and the prose is this journal.

| | ratio | compress | expand |
|---|---|---|---|
| S2, pages of 1 MiB: orders; records; prose | 2.2; 1.5; 1.8 | 2.3; 2.4; 5.1 | 0.9; 0.7; 1.6 |
| S2, blocks of 4 KiB | 1.9; 1.5; 1.4 | 1.9; 2.1; 3.8 | 0.7; 0.5; 1.1 |
| zstd at its fastest, pages | 3.7; 1.6; 2.5 | 8.0; 10.7; 12.9 | 1.7; 1.4; 2.3 |

TLS and the socket cost 0.8 s at each end. **On the wire,** S2 would save 0.44 of that with orders, and cost each receiver 0.9, and the hot source 2.3, which is more than all that it spends now. So it pays only where the link is the limit, as between sites.
**On the disk** each receiver would spend 1.9 s to save 0.26 of writing, and every miss would expand a block. It would win only on a disk or on fresh memory that takes over 4 ms for a MiB, and nothing with values that are compressed already.
