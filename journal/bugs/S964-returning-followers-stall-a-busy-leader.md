# S964: followers that came back stalled a leader with little to spare

It is what [S742](S742-returning-followers-took-their-leaders-machine.md) had left. No answer was wrong.

**Found by** whoever ran [the full grid](../the-full-grid.md#the-seventh-question), where calls waited up to 30 s as many minorities came back. In one busy group they waited 6 to 8 s, and the leader gave way.

**The cause.** The group's busiest machine did all the work. It sent three returning followers four times the log's growth, and 16 MiB a second more.
It also read those entries past the page cache, on the lane that commits, and Raft asked for 8 MiB for each follower at once.

| option | |
|---|---|
| Halve the rations at each late tick | Tried. In the simulation the longest wait fell from 1.2 s to 0.25, but three followers needed 50 s, where 45 are promised. |
| One follower at a time | Not built. The leader sends as much in the end, and the last may fall off its log. |
| **Other followers read and send the entries** | Chosen (`consensus/helpers.go`). |

**The fix.** The leader still makes and rations each append, and asks a sound follower to fill in the entries and send it. Raft is given only the sizes of entries that are on disk, so whoever sends one reads it.
If the receiver doesn't gain within a second, the leader sends them itself, for twice as long each time. Raft sees only a slower link, so the model is unchanged.

In the simulation the longest wait after the return fell from 1.2 s to 0.07. Two runs of each build on real processes, in turn, had seven replicas with 0.3 cores each, and 700 calls of 16 KiB a second. Three followers were killed for 18 s.

| after their return | before | after |
|---|---|---|
| longest wait | 4.5 s; 1.7 s | 0.07 s; 0.15 s |
| refused | 872; 0 | 0; 0 |
| changes of leader | 1; 2 | 0; 0 |
| until all had caught up | about 16 s; 13 s | about 9 s; 10 s |

**What it costs.** A helper reads and sends up to twice the log's growth, and 16 MiB a second more. One that can't help costs the receiver a second.

**Not shown.** The full grid was not run again, and its waits at the faults themselves were never traced. A log that grows by under 1.3 MB a second is still sent by the leader, with no ration.

**The tests.** `sim`: `TestReturningFollowersDoNotStallALeaderWithLittleToSpare` and `TestAReturningFollowerCatchesUpWhateverBecomesOfItsHelper`.
