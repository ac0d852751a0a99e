# L440: damage to a copy that had been erased cost a replica its whole state

**How it showed.** One bit was flipped in an arriving copy on each replica of the destination, and the move was cancelled 15 s later. Each replica then set its sound state aside, with the group's other services in it. D38 promises that such damage costs only the copy.

**The cause.** Pebble searches a bad block for the flipped bit, which takes 20 to 45 s if the block has a value of 1 MiB. Meanwhile the move ended, and a checkpoint erased the copy. Then the reader's snapshot reported the damage.
At the restart no copy explained the mark that this had left, so it was put down to the state. Any table that a snapshot holds after it has left the store could do the same, such as a deleted service's during a catch-up.

**The fix** ([`replica/disk.go`](../../internal/replica/disk.go)). The mark's name has the table's in it. If the store no longer has that table, the state is kept. If it is a copy's, that copy is erased without a second search, for which the replica used to stay down.

**The test.** `TestDamageToAnErasedCopyCostsNoState`, in `internal/replica`, for three kinds of reader. It also demands that damage to a table in use still costs the state.

**What it costs.** One more opening of the store after damage. The first search still takes its time, and may get the move aborted.

**Attacked.** At first the table's name was the mark's content. A kill just after the file was made left it empty, 2 times of 6, and the state was set aside. So it is now in the file's name, and the test empties the file.

**Attacked again.** On real processes, a copy's table was flipped, truncated or removed on all three replicas in over 60 moves, with cancels, kills and restarts at various moments, and no confirmed value was lost or wrong. A deleted service's table cost no state, and damage to a table in use still did, also beside a mark that named an erased one.

**Attacked again.** On real processes, 21 replicas were killed as soon as the mark appeared, and each mark named its table and no state was set aside. With a damaged table of the state beside such a mark the replica was still rebuilt, 3 times of 3, and every read-back matched.

**Found by** a model that had written none of the code, on real processes.
