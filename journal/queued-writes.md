# Writes in batches

**The problem.** `Put` was 26% of applying a call. A write needs the size and digest of the value that it replaces, and the key can't be foreseen. So each waited for the index's cell, then for the
record, and then copied the old value in case its handler failed. [short-hot-path](short-hot-path.md) had set batches aside, because a handler's fuel and limits depend on the old value.

**What makes it possible.** They need not depend on it while the write would be allowed whatever it replaces. `Rules.Room` says how far that holds, by the service's limit, its tenant's quota and the disks.
A service that has never stored over 4 KiB pays for the old value as if it were as large as the new.

Such writes wait in a queue of the shard's executor, and reach the store 32 at a time, or at the end of the round. A failed handler's are cut off the queue. A key that is written again is stored once,
which spares a hot service most writes of its counter. A scan, a deletion, a large value, a mirror or a limit that is near takes the old path. All of this depends only on the log.

| | |
|---|---|
| `BenchmarkThroughput`, native guest, side by side on a busy machine, twice | 4.75 and 5.26 µs became 4.35 and 4.58 |
| the index in the cache's huge pages (`store/slabs.go`), by itself: `BenchmarkScatteredPuts`, three times | 167, 155 and 151 ns a write became 137, 135 and 119 |

**Who pays for a miss.** A batch may read the disk for one service during another's turn. It is therefore stored between steps, and its time goes to the services that missed. A handler that needs the store first flushes only its own service's writes.

**The price.** A quota or a full disk may be passed by what other services have queued, which is at most 64 small writes in each shard.

| weighed | |
|---|---|
| Store a handler's writes when it ends, having asked for their cells at each `Put` | It hides only the first of the two waits |
| Queue the writes of a mirrored service too | Each batch of a mirror needs its exact sum when it closes |
