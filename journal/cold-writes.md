# Writing a key that is not in the cache

**The problem.** At the target load, the hottest group of `eight-groups` was overloaded before any order (`af9ff86`, machines of 4 cores, the traffic cut to 50 s).
Its leader's machine lane was 85% busy while 1.3 cores were idle. The order then stalled calls for 31 s, 711,000 were rejected, and the 4 GB service took 103 s.

A profile and an execution trace of that leader showed why:

- Every write read the old value, to keep the service's digest and size. That took 1.4 of the lane's 6 s, at about 25 µs for each miss.
- Those reads fought for the locks of Pebble's block cache, which has only four shards below 64 MiB.
- The destination had the same misses, since its cache had room for only part of what arrived.

The same profile did not support a change that had seemed likely from reading the code. Saving each mirrored service's records in every entry took 0.08 to 0.15 s of 8, so that stays.

## Options

| | |
|---|---|
| A larger cache | A replica is to stay within 1 GiB, and services have up to 4 GB. |
| Correct the digest later, in the background | The size is needed at once, for the quota, and the digest at the seal. Both would become part of the checkpoint's work. Not built. |
| **Keep the key, the length and the digest of a value that is evicted** | Chosen ([`store/summary.go`](../internal/storage/store/summary.go)). It changes nothing that is replicated. |

A summary takes about 50 bytes, so half of the cache holds those of five million keys. Only a handler that is rolled back needs the old value itself, and then it is read from the disk,
which still has it because no checkpoint is cut within an entry. A write is charged the same whether the replica had the value or the summary.

An arriving service's cache is now filled on **every** replica, with values while there is room and then with summaries. Before, only the leader did that, and its successor started cold.

## Figures

`eight-groups` cut to 24 to 28 s, with 900 MiB in place of the 4 GB. One run each, on machines that lost up to 70% of their CPU time to other tenants.

| | stall | rejected |
|---|---|---|
| before (50 s, with the 4 GB) | 31 s | 711,000 |
| summaries | 577, 416 and 293 ms | none |

What was left came from [stolen time](stolen-time.md) and from [background threads](background-threads.md).

## Wrong guesses, and what is left

- Summaries that a write had replaced stayed in their chunks, and could fill their half of the cache. The oldest chunk is now compacted once a third are dead.
- Each small service that arrived became a part of the store of its own, with a fixed cost in every entry. Small caches are now merged into the common one.
- The summaries of a service that has left are not removed. They age out, but slowly. They [now go first](arriving-warm.md).
- A service that reads at random from more than fits the cache still misses as before.
