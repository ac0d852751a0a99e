# L1701: a node's mended folder stayed unwritten

**The cause.** The fix of S1623 counted the time until its next try only in flushes. In a quiet group, older copies of a log could so go on counting for days.

**The fix.** The first flush after 5 s tries too. A group that flushes nothing still doesn't.

**Found by** a model that attacked that fix and had written none of the code, on real processes. The last release loses these calls too.

**The test.** `TestAHomeThatIsMendedIsWrittenWithinSeconds`, in `wal`.
