# P5400: an order with a rate filled its source, and its moves were aborted

**Found by** a model that tested the fixes of moves on real processes, and had written none of the code.

**How it showed.** 40 services wrote 30 MiB/s together on disks of 3.5 GiB. With `--rate 100KiB` nobody was slowed, and 25 moves were aborted for want of room.

**The cause.** The fix of [S4113](S4113-a-paused-order-stalled-its-services.md) gave each copy with a rate a whole credit. Together they outgrew the disks' room before any was used up.
And the fix of [S4112](S4112-a-dead-destination-stalled-the-sources-services.md) forgave every service's debt at each entry before which the destination had not been heard for 300 ms. With only the first cause mended, 4 to 21 moves were still aborted.

**The fix.** Such copies share one credit again once all backlogs take 1/32 of their room. From then on a service may be slowed before it has written 32 MiB, as among other heavy writers.
From then on, too, only a pause or a stalled stream spares a service. **That has a cost:** with such backlogs, a destination that dies while the stream to it is idle can slow services as it did before S4112 was fixed.

**The test.** `TestCopiesWithARateShareOneCreditBeforeTheirBacklogsFillTheDisks`, in `host`.
