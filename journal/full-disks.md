# Full disks

**The problem.** Writing 1 MiB a call until that was refused, and then retrying with 8 callers, killed a group. The only guard was a
figure in the log: under 256 MiB free on a majority, no service might grow. On real processes with a tmpfs of 1 GiB for each of three
replicas, the first call was rejected with 78 to 152 MiB free, and within a minute all three processes had died. They died too when
another program filled their disks. And when only one disk was filled, and 341 MiB were written, the other two ran out as well.

The figure covered one writer out of seven. The others were: the log, which rejected calls pass through too, and which is kept for
256 MiB; its spare segments; checkpoints; compactions; a move's copy; and outcomes, saved or handled. Any of them that met ENOSPC failed
the store. Opening it again needed space, and a Pebble whose `Open` has failed may leave a compaction running, which panics.

All figures here are from a machine with a load of 90 to 160 on 32 cores, so the times say little.

## Options

| | |
|---|---|
| a higher threshold | Nothing bounds a compaction by it, and another program pays it no heed. Not tried |
| a ballast file that an operator deletes, as CockroachDB has | The group is down until someone comes. Not tried |
| stop applying entries when the disk is full | Reads and deletions are entries too. Right for a minority, and that is what a minority now does |
| **a real reserve, and a rank for every writer** | chosen |

## The design

The reserve is 512 MiB of allocated files, or an eighth of a smaller disk. A write that fails with ENOSPC is given just its size from
the reserve, and is repeated. [`diskspace/rank.go`](../internal/storage/diskspace/rank.go) lists who must leave how much. The order follows from
who frees what. A checkpoint frees the log and dropped services, so only writes that can't be repeated rank above it. A compaction gives back
what it takes, so it may borrow three quarters of the reserve. A writer that is refused does no harm: a checkpoint is written again, a
compaction is cancelled and waits, a copy waits while its move is aborted, and a follower drops entries, which the leader sends again.

**Services are charged, not sampled.** One call could store 400 MiB through its outcomes between two measurements. So the state machine
keeps a total of what services have written, and a replica reports the total at which its disk would be full. A report that is late is
still right. An outcome whose handler fails for lack of space is parked with its call still unanswered, and runs again when there is space.

**A majority decides,** of the live replicas. If the fullest replica decided, one machine's stray log file would make a group read-only.

## What failed

- **Ranks alone left the store stuck.** With disks of 512 MiB, growth stopped with 2 to 75 MiB free, and 256 MiB of overwrites never got
  through. The newest tables had piled up, and their compaction needed more than was left, for ever. Now the tables' size follows the
  reserve, and writers also leave what the next compaction needs. I first asked that only of growth. It then stopped with 140 MiB free, and
  the overwrites took those and stuck just the same. With both held to it, they pass in 8 to 11 s.
- **Paced compactions then cost a third of the disk.** On 8 GiB, growth stopped at 4,889 MiB with 2.4 GiB free, and stayed so for 81 s:
  with no inflow, compactions run at 12 MiB/s. The pace is now lifted while space is low, and growth stops at
  6,875 MiB, with about 490 MiB free beside the reserve. That holds through 8 GiB of rejected calls. A move away then took 1.2 s, and
  three quarters of the disk were free 9.6 s after the deletion (`-disk 8192`, three replicas).
- **I had ranked the log above everything.** But a log that takes the checkpoint's space can never be cut. It can't wait in its flush
  either, since only a later flush frees its segments. So it is held back before that, where entries are accepted. A story then showed
  that the bound on its backlog is not enough where checkpoints have used up the rest, so it also takes no entries below their rank.
- **A program that takes every free byte, every 10 ms, drained the reserve,** though one that fills the disk once did not. Each file that
  was removed was free for a moment before the reserve took it back. Files are now renamed into the reserve. It still fell from 64 MiB to
  between 24 and 41 in four seconds. Space that was allocated past a file's end went uncounted, and the log gave up its spare segments and
  made them again. With both mended it stays at 53 to 58.
- **In that test a follower fell behind the short log,** erased its state to fetch a peer's, and lost the space to the other program. A
  replica that is low on space now keeps what it erases until it has caught up.
- **Deleting a service wrote its saved outcomes again,** up to 256 MiB, in the very checkpoint that was to free it. I found that by reading.
  If they don't fit, the large ones now expire.

## A replica that stayed full

**The problem.** A user wrote 1 MiB a call to seven disks of 8 GiB until that was refused, and went on retrying. Three replicas reached
0 bytes. They kept their 7 GB after the service had been deleted, and the restart of a healthy replica then stopped the group. Also,
`TestAGroupOutlivesAnotherProgramFillingItsDisks` failed in 2 runs of 53 on a busy machine.

**How I found the causes.** On an idle machine the user's steps did no harm, at 512 MiB or at 8 GiB. It takes a replica that lags, which
a busy machine supplies. With three replicas paused for 3 s each, six of seven disks of 2 GiB reached 0 bytes, one replica stopped itself,
and three still held 750 MiB a minute after the deletion. With five runs at once on four cores, the test failed 8 times in 25. I sampled the sizes
of each replica's reserve, log and state four times a second, and found these causes:

| cause | fix |
|---|---|
| A deletion frees space only through a later checkpoint. A replica whose checkpoint was refused soon took no more entries, so it neither heard of the deletion nor helped to admit a restarted peer | It erases its state |
| A replica that was fetching a state never cut its log, which took the space that the state needed | The same |
| Its peers pinned an image for it. Their compactions then freed nothing, and still took three quarters of the reserve. The images stayed for 40 s | Such a compaction stops well above the reserve. On a low disk an idle image goes after 5 s |
| The space of a replaced state was held in the reserve, so the disk did not count as low, so no write drew on the reserve. Every write failed, at 0 bytes free | Held space is spent first |
| A restart gave that space away, and took the larger folder for a reserve of twice the size. That was the replica with 4 MiB free for good | The hold lasts until the replica has caught up |
| The other program took the space that was on its way from the reserve to a file, 1 MiB at a time: 27 and 50 MiB of 64 in two runs. That was the large reply that could not be saved | It goes in steps of 32 KiB, and what a write leaves over is taken back at once |
| The group's credit was that of the middle replica by room to grow, which can be the fullest by room to read. A leader with a full log then thought itself no fuller than the rest, and led on for ever | Each figure is a majority's by itself |
| A new leader, or one that had missed a follower for 300 ms, counted a full replica into its majority, and calls were rejected | It makes no entries for up to 5 s instead |
| The log's entries that were not yet flushed, and its spare segments, could take the space that is kept for the manifest | Both are counted |

I found the last three rows by reading the code, the first two of them to explain a failure. A story shows the second.

**Options for the replica that can't write.**

| | |
|---|---|
| cut the refused checkpoint again, so that it includes the deletion | It still needs space for the other services' changes, and a replica that takes no entries never sees the deletion. Not tried |
| erase the state only once the group has shrunk | Until then three full replicas and one restart stop the group, and it can't commit the deletion. Not tried |
| **erase it as soon as it is older than the stable index, and fetch when a state fits** | chosen. The log goes on meanwhile |

A quiet group never leaves such a replica behind, because it applies entries in memory. So the leader tells it to stop, and makes one more
entry. The leader also tells it the size of the services. That is a lower bound, so it never keeps a replica waiting that has room. The size
of the leader's tables would, since those hold garbage.

**A wrong guess.** After a catch-up had run out of space I first ended its pause if the group had shrunk since the failure. But the deletion often
comes before the failure, as the image is older, and healing took 20 s. The group's size is now compared with the largest since the catch-up began.

**Only the real size showed this.** On 8 GiB, three replicas were fetching an image of 5 GiB when the service was deleted. They went on for
51 s, until they ran out of space, and their peers kept the deleted tables pinned for 40 s more, as their disks were not quite low. Now a
catch-up begins again when the group's size is under half of what it still has to fetch, and an idle image goes after 5 s if it alone
keeps more than the group now holds.

**The log's spare segments** were bounded by the reserve only while the disk was low. In 1 run of 3 under a very heavy load, three replicas
kept 120 MiB of them for good, on disks of 512 MiB. The bound now always holds. With a full-sized reserve it is the 128 MiB that it was.

**Since the last of these fixes,** with a load of 150 to 230 on 32 cores, no test of `e2e/fulldisk` has failed: 84 to 90 runs of each of the
six with three replicas, and 31 and 32 of the two with seven. The user's steps, with three replicas paused once, ran on seven disks of 8 GiB. The
group had healed 1.9 s after the deletion, a restart then took 0.5 s, and three quarters of each disk were free 14 s later.

## A full replica that filled its peers' disks

**The problem.** With three suites at a time on machines of 8 cores, all eight tests passed 204 times of 204 on `cfe9bb2`. On `a63357f`,
`TestAFullMinorityWaitsAndItsGroupDoesNot` failed 2 times of 210: after about 140 of 170 MiB, a write was rejected because a *healthy* replica's
disk of 512 MiB was nearly full.

**How I found the causes.** At each of its measurements, every replica printed its log's size, its tables by level, what images kept, and its
*margin*: how much services could still grow. Two things that exist only for the sake of the full replica took the margin, and both ranked above
growth, so they gave way only after calls had been rejected.

- The log that was kept for it took up to 120 MiB.
- When it fell behind that log, it began a catch-up that could not fit: it had 56 MiB for a state of over 120. That failed within a second, but the
  followers had pinned an image, which stayed for 5 s more. Their compactions then freed nothing, and took up to 206 MiB. The one failure that I saw had
  both causes.

| three runs at a time on 6 cores | runs | least margin of a healthy replica, MiB | most that an image kept then |
|---|---|---|---|
| before | 9 | 40 to 67; in a run before those it was used up | 92 |
| the kept log is cut one reserve before growth stops | 9 | -15 to 70 | 206 |
| **also: pinned compactions stop there too, and a catch-up on a low disk waits for the leader's figure** | 15 | 54 to 80 | 0 |

**A wrong guess.** I took the log for the only cause. A shorter log made the full replica fall behind sooner, and so made matters worse.

The margin now stays near the reserve's 64 MiB because that is where a disk counts as low. Down to there, the kept log and the files that are being
deleted slowly may take the space: about 100 to 140 MiB in these runs. Below it they are freed at once. I also thought of counting the kept log as
available in the credit. But a log that has just been cut is for a moment neither kept nor free, and calls would be rejected in that moment.

On `4117dfe` all nine tests passed 272 times of 272, with two suites at a time on each of 136 machines of 4 cores.

## What is left

- Space is free for some microseconds between leaving the reserve and being allocated. A program that spins on ENOSPC can win that, and in
  the end take it all. A replica that then has too little to open its store waits for its operator. So does a majority that can't write a
  checkpoint, since none of its states may be erased.
- Under a flood of large calls, a catch-up on a nearly full disk may fail again and again, because the log that it must replay doesn't fit beside the state.
- A compaction that is larger than the reserve can't run once another program has taken the rest. Reads leave records, which then pile up
  until clients are refused. Deleting and moving still work.
- On a file system that copies on write, allocated space is no promise. Only tmpfs and ext4 were tried.
- The simulated disks charge only what the replica writes on its own lanes, so that seeds replay, and a seed [frees old tables itself](seeds-that-lost-their-aim.md#three-excuses-that-were-taken-back). Real compactions are tested in `store`, and on
  real processes.
