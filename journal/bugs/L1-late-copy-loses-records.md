# L1: a late copy that was opened as it landed loaded none of its records

## How it showed

Under `workloads/late-copies.toml`, whose only faults are pauses, a replica took a service over without its sessions, callers and timers. It diverged, led
for 0.7 s, and forked the histories of four services.

## The cause

The machine lane keeps two of Pebble's iterators in each part of the store, until a counter of ingests changes. An ingest can be read a moment before it is
counted, and `Store.Arrived` reads past those iterators. So in that moment the lane was told that the copy was done, and then scanned a disk that lacked it.
The verifier reads the disk by itself, and found the copy whole. The simulation never runs two lanes within one step, and every access was atomic.

## The fix

`Store.Adopt`, which comes between that word and the first use of the space, closes the part's iterators.

Everything else that one lane keeps of the disk, while another changes it, was read for the same mistake:

| what is kept | why it can't be older than what the lane was told |
|---|---|
| iterators, after a checkpoint | `Finish` closes them before any record of it may be evicted |
| iterators, after a restore or a discarded copy | the whole cache is made anew, and the machine is stopped |
| the verifier's, a sender's and a prefetch's views | they are taken under the lock of ingests |
| a copy's warm cache | a further round drops it first. One that was offered just after `Adopt` had looked was never used, but held memory until the space was dropped: **it is now freed at the takeover** |
| the mark "verified" | **it could be given to another copy**, if the store was restored between a reading and its mark. It now belongs to the snapshot that was read |
| a prefetched page | it could, in a small cache: see [L26](L26-cache-size-changes-answers.md) |

## The tests

`host`: `TestACopyThatIsOpenedAsItLandsHasAllItsRecords`. `store`: `TestADiscardedCopyCanBeFetchedAgain`, for the mark.

## What it costs

Two iterators are opened again for each copy. No format changes.

## Run again

`workloads/late-copies.toml` with its own seed, on 4 busy cores: 7,500 moves, 417 pauses, every promise held, and no node logged a divergence or a dispute.

**Attacked.** With the one line of `Adopt` taken out, its test and L30's stress both fail at once. The workload was run again with the fix of L42: 5,814 moves, 417 pauses, every promise held, and no divergence.

**Found by** the independent reviews of `f65167d`.
