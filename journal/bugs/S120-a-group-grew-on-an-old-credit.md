# S120: a group grew on the old credit of a replica that was held up

**How it showed.** In one of 100 drawn stories with full disks. Both followers' disks filled, while one of them was slow to apply entries. Services went on growing until neither could write a checkpoint, and the group then deleted nothing and answered
no read, until it was given space. Nothing was lost.

**The cause.** A replica measures its credit on the lane that applies entries. One that was held up went on giving its last, from before its disk had filled, and with the leader's that made a majority. Meanwhile the other follower witnessed the writes, and used up its reserve.

**The fix** (`outdated`, in [`replica/credit.go`](../../internal/replica/credit.go)). A credit no longer counts as live once the group has written a quarter of a reserve since it was measured. If the others are too full to grow, the leader then makes no entries
until that replica has caught up, or for 5 s, as it does for one that has gone silent.

**What failed.** Having the slow replica withdraw its own credit, from its control lane, left 22 of 30 drawn stories failing: it learns too late that its disk is full. With the fix none of the 30 stops. In one, so little was left that reads were answered `busy`.

**The other stories** had a reserve of 1 MiB too, with disks filled and replicas killed, cut off and slowed at random. The simulated disk never gives a table's space back, not even that of a replaced or erased state, so there each checkpoint costs 4 KiB for good.
That alone uses up such a reserve in 250 checkpoints. Three of the 100 still stop, and none of those three does when small tables are refunded. Two had a replica whose reserve had gone that way. The third showed [S121](S121-refused-calls-fill-the-last-of-a-reserve.md). No real reserve is [under 64 MiB](S101-large-calls-stop-a-full-group.md).

**The test.** `sim`: `TestAGroupDoesNotGrowOnTheOldCreditOfAReplicaThatIsHeldUp`.

**What it costs.** While a replica with a full disk still keeps up, heavy writes wait for a majority of the others to apply them. No format changes.

**Attacked.** It held. Groups of 3 and 7 that overwrote six reserves' worth in a second were no slower beside a nearly full follower (17 ms at most for a call), and rejected nothing.
That the simulated disk is what stops a group under many checkpoints was checked on real processes, with disks of 512 MiB. One replica was killed, and the other follower had only its reserve. For 100 s, two callers wrote 1 MiB without pause and two read.
None of 29,047 calls waited 10 s for its reply or refusal, and the group then answered a read and deleted a service.

**Found by** a developer, in the way that is told above.
