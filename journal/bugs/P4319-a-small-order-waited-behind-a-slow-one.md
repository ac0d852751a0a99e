# P4319: a small order waited behind one with a low rate

**Found by** a model that tested moves and had written none of the code, on real processes.

**How it showed.** Ten services of 28 MiB moved at 20 KiB/s. A later move of 2 MiB was still queued after 60 s, and would have waited 20 minutes.

**The cause.** Moves with a rate filled the room that all moves of their class share, for as long as their rate made them take.

**The fix.** Moves with a rate have rooms of their own. In those, each of up to eight orders may have one move beyond the bounds. The move of 2 MiB took 1.1 s. See [the decision](../moves-that-send-nothing.md).

The same run showed a speed of 157 KiB/s for the slow copies. That estimate was not looked into.

**The test.** `TestMovesWithARateTakeNoOtherOrdersPlace`, in `schedule`.
