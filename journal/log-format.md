# The log on disk

Every commit waits for a flush, and many replicas may share one disk. A probe with 28 writers of
16 KiB showed what a flush should be:

| | flushes a second | CPU each |
|---|---|---|
| append, then `fdatasync` | 15,500 | 158 µs |
| into a preallocated file | 20,800 | 107 µs |
| preallocated, `O_DIRECT` and `O_DSYNC` | 43,000 | 41 µs |

So a flush is one aligned write, into blocks that have been written before. The log itself, once it
is recycling segments (`BenchmarkFlush`, one run, with other work on the machine):

| logs | buffered | direct |
|---|---|---|
| 1 | 145 µs a flush | 121 µs |
| 28 | 28,500 a second | 31,700 |

The gap is much smaller than in the probe. Recycling helps the buffered log too, and the disk was
shared; the two causes have not been separated.

## The format (alternatives only reasoned about)

- **Each frame describes the whole log**: vote, base, oldest needed frame, damaged or not. A separate
  file for those would need a second sync, and an order between the two.
- **Frames are numbered, and file names mean nothing.** Numbered files would need a rename and a
  directory sync for each reuse, and a rule for a spare that is prepared too late for its number.
- **Checksums are seeded with a secret.** A seed made from the segment's number would be enough for
  accidents, but clients choose the bytes of entries, and could plant a frame for a later life of the file.
- **A start never appends to an old segment, and repair erases nothing.** After damage, one new frame
  names the last good one as its predecessor. So repair is itself atomic.
- **After damage the commit index comes from the surviving prefix.** The lost frames may have replaced
  its last entries, so a later commit index could vouch for the wrong ones.

The costs: 120 bytes a flush and padding to 4 KiB, and a start reads every segment. Damage to the very
last frame can't be told from a crash during that flush.
