# A new key's first write

**The problem.** A key that isn't cached may be on the disk, so its first write asked Pebble: a filter of each overlapping table, about 20 µs. `throughput` has one new key for each 32 calls,
and that was 7% of its handlers' time. A service that adds a key with each call, as a queue or a ledger does, paid several times the rest of the call.

| option | |
|---|---|
| Mark a space as wholly cached when it is made | One eviction, a restart or a move ends that for ever |
| Remember a range that the disk lacks | It suits keys in sequence, and not random ones |
| One filter of all evicted keys | One large service fills it for everyone |
| **For each space, a filter of the keys that only the disk has** | Chosen: `store/absent.go` |

Each search in vain pays for listing 256 more of the space's keys, and an eviction adds its key. So one rule serves a new space, which is known after one search, and one that has arrived or been reopened.
A space that is all in the cache needs no filter, whatever its size. One with over 2,048 keys outside it, not even as summaries, reads Pebble as before.

In `throughput`'s profile the reads of Pebble went from 0.65 µs a call on each replica to none that shows.
