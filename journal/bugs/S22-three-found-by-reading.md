# S22: the registry's disks, progress from each new leader, and a catch-up under a flood

All three were found by reading, and a test then showed each.

## The registry refused nothing for full disks: fixed

Its leader measured the disks and logged no credit. It now logs one as any group does, and all that the registry stores is charged. Below `Growth` it
refuses modules and new services, and forgets unused modules. Below `ClientCall` it refuses orders and upgrades. It always takes a cancel, a delete and a
revocation. The test is `TestAsTheRegistrysDisksFillItRefusesAllButWhatEndsThings` (`registry`). It changes the registry's state, and what its entries do.

## Each new leader took a stuck move for one that gets on: fixed

A leader compared what its replicas had copied or read back with its last report, which for a new leader was nothing. So each one reported progress, and the
move was not aborted for as long as leaders changed within 30 s. Now what a leader hears first is no progress. The test is
`TestAStuckMoveIsAbortedThoughItsDestinationKeepsChangingLeaders` (`sim`). It costs nothing.

## A catch-up on a nearly full disk fails again and again under a flood of large calls: fixed

**How it shows.** A replica had 192 MiB for a state of 128, and clients sent calls of 1 MiB without pause. Each try ran out of space within a second, and the
replica was not ready after 30 s, in 3 runs of 3. The group serves meanwhile, with one replica less, and the replica catches up once the flood ends or it has more space.

**The cause.** The state is that of one index, and all entries since have to be kept until it has landed. They are on the same disk.

Also, the log of the erased replica and its spare segments counted against the state, so that often no try began.

**The fix** (`replica/squeeze.go`). Those entries must be on some disk, or not be made, so it takes both. A replica that was erased for lack of space keeps one spare segment, and cuts its log up to the state that it is fetching. It takes entries only
while they leave room for the rest of that state, and its peers keep the others as for any laggard. It tells the leader its room, and how long the copy should take. The leader lets the log grow by half of both rooms in that time and a second.
That ends when the replica has caught up, or 5 s after its last page. A try that would need the log to grow by under a 256th of the reserve a second (2 MiB) gets no help: such a disk is too small for its load.

**What it costs.** A full minority still refuses nothing, but during such a copy it can slow a flood, and other calls wait behind the flood's entries. A standing has a new field, which changes the protocol.

**The test.** `TestACatchUpOnANearlyFullDiskEndsUnderAFloodOfLargeCalls` (`e2e/fulldisk`). With a small reserve the log itself could run out of space: [S60](S60-an-append-larger-than-the-disk-has-left.md).

**Attacked.** The registry's disks were among those that the seeds of L2's attack filled, and nothing broke. The other two parts were not attacked.

**Found by** the independent reviews of `f65167d`.
