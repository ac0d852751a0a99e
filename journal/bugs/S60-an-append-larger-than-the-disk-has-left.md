# S60: a log took an append that was larger than its disk had left

**How it showed.** Stories filled disks at random, with a reserve of 1 MiB. Replicas stopped with "flushing the log: not enough disk space", some of them erased ones. With calls of 10 or 30 KiB that happened in 39 runs of 60.
Nothing was lost. A reserve was then an eighth of a disk, however small.

**The cause.** The log took entries whenever a sixteenth of the reserve was left, whatever their size. That is 32 MiB by default, and 64 KiB here, while one append carries up to 1 MiB. Also, more could be on its way to the disk than the whole reserve,
which is all that is left when another program takes the rest.

**The fix.** Entries count by their size. They may take half of that last sixteenth, and a follower takes those of an append that fit. At most half a reserve is on its way to the disk. A leader closes an entry at a 32nd of the reserve, and
turns away an input that its own log can't take, since that would keep out the deletion behind it. None of the 60 runs fails now.

**The test.** `sim`: `TestALogTakesNoMoreThanItsDiskHasLeft`.

**What it costs.** Smaller entries on a disk of under 256 MiB. No format changes.

**Attacked.** Broken by several large calls at once, and by a leader with more space than its followers: [S101](S101-large-calls-stop-a-full-group.md). Modules and slices were not tried.

**Found by** a developer, in the way that is told above.
