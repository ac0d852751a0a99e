# S101: large calls stopped a group with a small reserve

**How it showed.** Disks had only their reserve of 1 MiB left, and one service was sent six calls of 450 or 900 KiB at once. The group then served no other call, until it was given space. It was enough that the followers were full.

**The cause.** Since [S60](S60-an-append-larger-than-the-disk-has-left.md) a log takes no entry that doesn't fit, and a leader turns such an input away. But it judged each input alone, and by its own disk. So a call
that fitted when it came no longer did at its turn, or fitted only the leader's log. All else waited behind it.

**The fix** (`wouldCrowd`). Calls of over a 32nd of the reserve are answered `busy` unless they leave room for other calls, on the leader's disk and on a majority's, after all that is queued and all the log since the checkpoint.

**The rest: the disks fill just then.** The leader goes by the last figures that it has, so it still logged entries that a majority couldn't take. Three rules close that ([`replica/burden.go`](../../internal/replica/burden.go)):

- **The entry is taken back.** A leader steps down when a live majority has for 5 s lacked a *large* entry (a 16th of the reserve) and the space for it. Replicas that hold such an entry uncommitted stand last, as slow ones do, so one that
  lacks it is elected, and overwrites it. Its calls are sent again and answered `busy`. The same goes for an input that is stuck at the head of the leader's own queue. This changes only when replicas stand, and no rule of voting.
- **A large entry must leave an eighth of the reserve** (`Usage.Entries`). With only the first rule, 24 of 120 drawn stories still stopped: calls of 250 KiB just fitted, and took the space of the checkpoint that was to free them.
  A quarter was too much: followers then refused entries that they had room for, and 2 of 40 other stories stopped. Modules and slices are now judged by a majority's disks too, and every input again when its turn comes.
- **No reserve is under 64 MiB.** The last 10 of those stories had calls of 1000 KiB, which a replica took into a reserve of 1 MiB before it had measured its disk again. No entry is as much as a third of 64 MiB. A reserve of 1 MiB is now only the simulation's.

**No leader that lacks the entry can be elected.** The holder votes for no shorter log, so the entry stays wherever its vote is needed. The group then commits nothing until it is given space. Nothing is lost.
It takes an entry of over a 16th of a reserve, so a disk of under 2.5 GiB, and a reserve that is mostly gone. The same burst of calls can have taken it.

- *One of the full majority is down or cut off.* The leader would have to cut its own log, which raft never does. That was not tried.
- *Replicas restart in the 5 s before the entry is taken back.* One of them may have come back with an old disk. So the holder can't tell an entry that nobody else took from one that was committed and answered, and must keep it.

**An attempt to prevent both, which failed.** A leader logged a large entry only if a live majority could take it with nothing but their reserves. It was built in four ways, and none was kept. They were judged by the two tests,
and by 32 stories like them (3 and 5 replicas, calls of 40 to 330 KiB, seeds from 22000001), of which 11 stopped as the code was. A roomy group was also sent 20 calls of 250 KiB, which take 70 ms, and hold up a small call for 16 ms.

| what counted against the reserve | the two tests | the 32 stories | the roomy group |
|---|---|---|---|
| the uncommitted entries | both still stop: committed ones take the reserve too | not run | not run |
| all entries since that replica measured its disk | the first passes | 2 stop | 18.7 s, and a small call waits 18.5 s |
| the same, and a replica measures and reports after each large entry | both stop | 3 stop | 2.6 s, and a small call waits 1.2 s |
| either of the first two, and an entry that no reserve could take is refused | the second can't pass: its calls of 900 KiB are `busy` for ever, even with space. Four other tests fail | not run | not run |

So the stop got rarer, but stayed, and groups with plenty of space paid for it.

**The cause of both** was not the entry's size. The followers had the space, in log that their checkpoints covered. But no log is cut until a later entry says that it is verified, and that entry was behind the one that didn't fit.
Now a large entry that would bring the log since the last such word to half of a reserve waits for a small one that says it (`outrunsVerification`).
Of 84 stories with calls of 70 to 330 KiB, 28 stopped before, and 1 does now. The roomy group's 20 calls take 46 ms, where they took 38.

**Open: a restart among the calls.** If the power fails within some 50 ms, calls that were taken may still wait in the state. No checkpoint fits with them, as in [S31](S31-a-backlog-for-a-dead-group-stops-a-full-one.md).
That stops 7 of 132 such stories, and none of 264 with a later restart or a replica down.

**The tests.** `sim`: `TestLargeCallsDoNotStopAFullGroup`, `TestLargeCallsDoNotStopAGroupWhoseDisksFillJustThen`, `TestLargeCallsDoNotStopAGroupOfOne`, `TestLargeCallsDoNotStopAGroupWhoseLeaderHasALargerReserve`.
`diskspace`: `TestTheReserveOfAnyDiskHoldsTheLargestEntryTwice`. For the word of verification: `TestLargeCallsOfAnySizeLeaveALogThatCanBeCut` (`sim`) and the two before it. `TestLargeCallsDoNotStopAGroupThatRestartsAmongThem` is expected to fail.

**What it costs.** On nearly full disks such a call is refused sooner. With the usual reserve that means 16 MiB of calls in one frame. Taking an entry back stops the group for about 5.5 s. On a disk of under 2.5 GiB, an election takes
up to two timeouts longer if the leader is lost in the middle of a large module. On a disk of under 512 MiB the reserve is more than an eighth, and no service can grow on one of 128 MiB or less. No format changes.

**Attacked.** Two holes were mended. A group of one never stepped down, so its queue stayed stuck: now it does. And a leader with a larger reserve than its followers' took no entry for large: now it goes by the smallest disk that it has heard of.
In 40 drawn stories with 3, 5 and 7 replicas, no group took an entry back more than twice, and no call was lost or run twice. Of the 20 with a power cut 4 to 7 s after the calls, 7 stopped, which is the second open case. All went on once they had space.
Roomy groups of 3 and 7, with or without one nearly full follower, refused no call of 900 KiB. A group of one still stops if it has logged a call as large as all that it has left before it has measured its disk. For that the story must take the reserve itself, which no program can.

**A group of one, attacked.** It held. In 40 stories its disk filled twice under large calls, and in half of them the power failed just after. It stepped down 22 times, never twice for one burst, and always served a small call afterwards.

**Found by** a developer, in the way that is told above.
