# S965: all of a group's calls waited for a slow checkpoint

No answer was wrong.

**Found by** whoever measured [the pace of a backup](../the-pace-of-a-backup.md#the-long-waits-with-no-backup). With seven replicas on one disk and 30 MB of writes a second, calls waited up to 2 s, in spells.

**The cause.** While a checkpoint was behind, each service might still write 250 KiB a second. Many writers together outran a slow disk. At three times the usual unwritten bytes, a replica applies nothing until the checkpoint ends (`overfull`, in `replica/checkpoint.go`).
With a cache of 96 MiB or less that came before any writer was slowed. And only the leader's store counted, though calls wait for a majority.
The simulation shows such spells. That the real ones had this cause is likely, and not shown.

**The fix** (`replica/writeprice.go`). The charge for a write doubles each time that the room for unwritten state halves, from 16 MiB down. The leader logs its own price, or the one that a majority needs.
A small cache starts on that before it is full. Nothing new is saved.

To divide the disk's measured rate among the writers was not built. That rate is known only once a checkpoint has ended, which is too late for a sudden spell.

**What it costs.** In such a spell a service may be held to 4 KiB a second, its kept outcomes included. Heavy writers wait sooner and longer than before.

**What is left** is [S1570](S1570-many-small-writers-outrun-a-slow-disk.md). Hundreds of services that each write that little can still fill the room, if a disk stands for long enough. So can many that make a large write at the same moment, since a write is charged afterwards.

**The tests.** `sim`: `TestNoCallWaitsForACheckpointThatASlowDiskHoldsUp` and `TestNoCallWaitsForTheSlowCheckpointsOfAllFollowers`. Without the fix, a service that writes little waits 2.3 and 2.6 s.
