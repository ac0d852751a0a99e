# L26: a small `cache_bytes` brought back an overwritten value, and a large one panicked

## How it showed

In tests of the store, and not at the default of 512 MiB. With 4 MiB, a read gave a value that had been overwritten. With 16 GiB, a queue of 64 KiB values
ended in `the cache has run out of addresses`.

## The cause

- A prefetched page is used only if nothing has been evicted since it was read. That was checked once for the page, but adding one large pair can itself
  evict the newer value of a later key.
- Each record over 64 KiB takes one of a part's 131,072 chunk numbers until it is swept, and nothing was swept while the budget had room.

## The fix

The rest of a page is dropped after any sweep. A part sweeps, and an intake stops caching, also when three quarters of its numbers are in use.

A third case was found by reading: under 128 KiB, a huge page was cut into chunks smaller than a page, and giving one back unmapped its neighbours. Such
small chunks now always come from Go's heap.

## The tests

`store`: `TestAPrefetchedPageDoesNotBringBackAValueThatItEvictsItself`, `TestALargeCacheDoesNotRunOutOfAddresses`, `TestATinyCacheIsGivenNoPiecesOfPages`.

## What it costs

One of the store's eight parts caches at most 98,304 large records, which is 6 GiB or more. No format changes.

**Attacked.** Without the check for a sweep, the test of the prefetched page fails. 72,000 random steps with large values, late prefetches and restarts, in caches of 32 KiB to 8 MiB, gave the answers of a map.

**Found by** the independent reviews of `f65167d`.
