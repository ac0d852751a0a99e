# Reading a large range without slowing calls

**The problem.** `draw haul 8004` (1.3 GiB of 400 B values) stalled for 558 to 821 ms, and took 37 to 40 s to move. The stall said that the source's leader was waiting for a
majority to apply earlier entries, but not why the followers were behind.

**How we knew.** A build that logged each checkpoint, with the lane's busy time, showed that a follower's machine lane was 8% busy before the copy and 100% busy during it. Its
checkpoints took under 0.4 s, and it had at most 4 MiB unwritten. So my two guesses, that later rounds merge too many tables and that checkpoints fall behind, were both wrong: the lag
began in the first round. The only thing that a page shares with that lane is Pebble's block cache. [The store's tuning](store-tuning.md) had trusted that cache to resist scans, and said
that this was unmeasured. I take the cause to be that the scan evicted the filters, of about 100 KiB a table, which each miss then read again for each of 10 to 20 tables. I did not profile that
lane, and the evidence is that the lag went when the scan left the cache alone.

**The options.** Pebble's iterators have no way to read past the cache.

| | why not |
|---|---|
| a second, read-only Pebble on a checkpoint of the first | it pins the files for the whole copy, and opens a database for each move |
| `NewExternalIter` over the tables' files | it can't be told that Pebble has cut a table short, and would bring deleted keys back |
| a larger block cache | a scan of any larger service still passes through all of it |
| **open the tables, and merge them ourselves** | chosen. The later rounds already did so for increments, and now both use one merge (`store/merge.go`) |

It needs two things that Pebble doesn't give. The list of tables must be that of a pinned view, so it is taken before and after the view, until the two agree. And a deletion of a range is
ignored, which is right because only whole spaces are deleted so: Pebble is asked whether the space has any pair at all. A test compares the merge with Pebble's own iterator, and every
copy is checked against a digest that no scan has made.

| `haul 8004`, one run each on a Xeon | stall | time to move | bystanders' p99 |
|---|---|---|---|
| through the cache | 700 ms | 40.0 s | 14× |
| past it | 85 ms | 15.8 s | 1.7× |

The second run also let an idle replica [compact at full speed](pacing-copies.md#compactions), so its traffic began with 81 MiB of compactions due instead of 1,550.

**A mistake.** I also moved the prefetcher to the merge. Its pages can be 16 KiB, and each then opened every table. After a move, six followers that were prefetching took the machine from 8 busy
CPUs to 18. It reads through the cache again, as does a whole store's catch-up, which needs the deletions of ranges.
