# S101: large calls stopped a group with a small reserve

**How it showed.** Disks had only their reserve of 1 MiB left, and one service was sent six calls of 450 or 900 KiB at once. The group then served no other call, until it was given space. It was enough that the followers were full.

**The cause.** Since [S60](S60-an-append-larger-than-the-disk-has-left.md) a log takes no entry that doesn't fit, and a leader turns such an input away. But it judged each input alone, and by its own disk. So a call
that fitted when it came no longer did at its turn, or fitted only the leader's log. All else waited behind it.

**The fix** (`wouldCrowd`). Calls of over a 32nd of the reserve are answered `busy` unless they leave room for other calls, on the leader's disk and on a majority's, after all that is queued and all the log since the checkpoint.

**The rest: the disks fill just then.** The leader goes by the last figures that it has, so it still logged entries that a majority couldn't take. Three rules close that ([`replica/burden.go`](../internal/replica/burden.go)):

- **The entry is taken back.** A leader steps down when a live majority has for 5 s lacked a *large* entry (a 16th of the reserve) and the space for it. Replicas that hold such an entry uncommitted stand last, as slow ones do, so one that
  lacks it is elected, and overwrites it. Its calls are sent again and answered `busy`. The same goes for an input that is stuck at the head of the leader's own queue. This changes only when replicas stand, and no rule of voting.
- **A large entry must leave an eighth of the reserve** (`Usage.Entries`). With only the first rule, 24 of 120 drawn stories still stopped: calls of 250 KiB just fitted, and took the space of the checkpoint that was to free them.
  A quarter was too much: followers then refused entries that they had room for, and 2 of 40 other stories stopped. Modules and slices are now judged by a majority's disks too, and every input again when its turn comes.
- **No reserve is under 64 MiB.** The last 10 of those stories had calls of 1000 KiB, which a replica took into a reserve of 1 MiB before it had measured its disk again. No entry is as much as a third of 64 MiB. A reserve of 1 MiB is now only the simulation's.

If one of the full majority is also down, the others can't elect a leader that lacks the entry. But then the entry fits a whole reserve, so that takes one that is over half gone as well.

**The tests.** `sim`: `TestLargeCallsDoNotStopAFullGroup`, `TestLargeCallsDoNotStopAGroupWhoseDisksFillJustThen`. `diskspace`: `TestTheReserveOfAnyDiskHoldsTheLargestEntryTwice`.

**What it costs.** On nearly full disks such a call is refused sooner. With the usual reserve that means 16 MiB of calls in one frame. Taking an entry back stops the group for about 5.5 s. On a disk of under 2.5 GiB, an election takes
up to two timeouts longer if the leader is lost in the middle of a large module. On a disk of under 512 MiB the reserve is more than an eighth, and no service can grow on one of 128 MiB or less. No format changes.
