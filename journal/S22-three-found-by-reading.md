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

## A catch-up on a nearly full disk fails again and again under a flood of large calls: open

**How it shows.** A replica had 192 MiB for a state of 128, and clients sent calls of 1 MiB without pause. Each try ran out of space within a second, and the
replica was not ready after 30 s, in 3 runs of 3. The group serves meanwhile, with one replica less, and the replica catches up once the flood ends or it has more space.

**The cause.** The state is that of one index, and all entries since have to be kept until it has landed. They are on the same disk.

**Why it is open.** Those entries must be on some disk, or not be made. If the replica refused them, its peers would have to keep them. But on disks as full they keep
only an eighth of a reserve, and never over 256 MiB, which is a second or two of such a flood. If the leader held calls back instead, a minority would slow its group, against the promise that
it refuses nothing. Neither was built.

**The test.** `TestACatchUpOnANearlyFullDiskEndsUnderAFloodOfLargeCalls` (`e2e/fulldisk`) is expected to fail.

**Attacked.** The registry's disks were among those that the seeds of L2's attack filled, and nothing broke. The other two parts were not attacked.
