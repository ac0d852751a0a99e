# P5404: an order whose sizes were not measured finishes many tiny staged moves slowly

**Found by** a model that tested the fixes of moves on real processes, and had written none of the code.

**How it showed.** 1,500 tiny services were staged. Their source stalled for 1 s as the order came. After 45 s under half had moved, where all take 2 s.

**The cause.** Only a size that was measured for the order gets a copy dropped. The gateway waits 150 ms for those, and measures none for `move --back`.

**It is open.** The staged move's own size won't do: it is not updated once the copy is ready, so a service that has grown since would lose its copy, as in [P5401](P5401-a-way-back-dropped-a-large-staged-copy.md). The destination should report a copy that outgrows 128 KiB.

**The test.** `TestALargeOrderThatWasNotMeasuredDropsTinyCopies`, in `registry`, is expected to fail.
