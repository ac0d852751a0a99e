# S101: large calls stopped a group with a small reserve

**How it showed.** Disks had only their reserve of 1 MiB left, and one service was sent six calls of 450 or 900 KiB at once. The group then served no other call, until it was given space. It was enough that the followers were full.

**The cause.** Since [S60](S60-an-append-larger-than-the-disk-has-left.md) a log takes no entry that doesn't fit, and a leader turns such an input away. But it judged each input alone, and by its own disk. So a call
that fitted when it came no longer did at its turn, or fitted only the leader's log. All else waited behind it.

**The fix** (`wouldCrowd`). Calls of over a 32nd of the reserve are answered `busy` unless they leave room for other calls, on the leader's disk and on a majority's, after all that is queued and all the log since the checkpoint.

**Open.** The leader goes by the last figures that it has. If another program fills the disks just as such calls arrive, it still logs an entry that a majority can't take, and can't take that back. It takes calls of about half of
the reserve or more, so a disk of under about 20 MiB or a reserve that is partly gone. Assuming that only the reserve is ever left would close it, but would refuse such calls on an empty disk too. That was not built.

**The tests.** `sim`: `TestLargeCallsDoNotStopAFullGroup`; and, expected to fail, `TestLargeCallsDoNotStopAGroupWhoseDisksFillJustThen`.

**What it costs.** On nearly full disks such a call is refused sooner. With the usual reserve that means 16 MiB of calls in one frame. No format changes.
