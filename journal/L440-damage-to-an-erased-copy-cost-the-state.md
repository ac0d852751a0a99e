# L440: damage to a copy that had been erased cost a replica its whole state

**How it showed.** One bit was flipped in an arriving copy on each replica of the destination, and the move was cancelled 15 s later. Each replica then set its sound state aside, with the group's other services in it. D38 promises that such damage costs only the copy.

**The cause.** Pebble searches a bad block for the flipped bit, which takes 20 to 45 s if the block has a value of 1 MiB. Meanwhile the move ended, and a checkpoint erased the copy. Then the reader's snapshot reported the damage.
At the restart no copy explained the mark that this had left, so it was put down to the state. Any table that a snapshot holds after it has left the store could do the same, such as a deleted service's during a catch-up.

**The fix** ([`replica/disk.go`](../internal/replica/disk.go)). The mark names the table. If the store no longer has that table, the state is kept. If it is a copy's, that copy is erased without a second search, for which the replica used to stay down.

**The test.** `TestDamageToAnErasedCopyCostsNoState`, in `internal/replica`, for three kinds of reader. It also demands that damage to a table in use still costs the state.

**What it costs.** One more opening of the store after damage. The first search still takes its time, and may get the move aborted. On a disk with no free block the mark has no name, and counts as before.

**Found by** an independent tester, on real processes.
