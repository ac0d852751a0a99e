# P5202: passing pages on between far replicas slowed a copy

**Found by** `TestCopiesFillALongLink`, once other fixes had changed its course. It asks for over 4 pages in each round trip, and failed at 3 of 40 shifts, as it does at 409739d9.

**The cause.** A stripe's end is known only from its first page, and through a passer that takes two hops. Only a copy of 64 MiB gave that up.

**What was tried,** in pages for each round trip of 80 ms, over 40 shifts (the first figure over 20):

| | a clear link | 1% lost |
|---|---|---|
| as it was | 3.7 to 5.0 | 3.7 to 6.0 |
| no waiting for peers | 3.7 to 4.8 | 3.5 to 6.0 |
| stripes of 12 pages, not 8 | 4.0 to 6.0 | 3.9 to 6.0 |
| no passers at all | 6.0 to 6.6 | 4.9 to 6.1 |
| **the fix** | 5.5 to 6.8 | 4.7 to 6.4 |

**The fix** (`transfer/sharing.go`). A copy most of whose passers are 20 ms away goes directly at any size, if its source has no other copy, and time to spare. A busy source is still spared.
My first rule went by one passer. Then one far replica sent all of its peers to the source, and `TestACopyOutlivesAPasser` failed.

**What it costs.** Such a source sends a copy of under 64 MiB to each replica, and not once.

**The test** is unchanged.
