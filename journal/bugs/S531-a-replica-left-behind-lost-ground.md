# S531: a replica that was left behind lost ground for as long as moves kept coming

**How it showed.** In a wide seed whose copies took seconds to verify, a follower was still not ready after 60 s. Its group had that much less slack meanwhile. No answer was wrong.

**The cause.** A replica that is [left behind](../leaving-replicas-behind.md) waits at a takeover, and knows only of the moves before it. So it makes one after another the copies that its peers
made side by side. Each wait gains it as much log as a move lasts. It therefore loses ground if one copy takes it longer than a whole move takes its peers, however much it could copy at once.

**My wrong guess** was that one hiccup is enough. A follower like the others, paused for 6 s, caught up after five waits.

| option | |
|---|---|
| Read the log ahead of the machine, and begin those copies | The root fix, with no cost to moves. But only the machine knows a copy's space and index. Not built. |
| Have the registry slow the moves | It divides a room of bytes, and one move after another is already too many. |
| Wait for any replica that has been behind for seconds | One that can't get a copy at all would cost every move 10 s. |
| **Freeze no further service while a replica that has been behind for 2.5 s is getting on** | Chosen: `replica/stragglers.go`. |

The wait ends when the replica has passed the takeovers that it was late for, has stood still for 5 s, or the move has waited 10 s. It only delays what a leader could already log, so the model is unchanged.

**Figures,** from the simulation: ten moves a second to a group of five, with one follower 400 ms away.

| | before | now |
|---|---|---|
| 200 moves: how far the follower fell behind; the time for all | 10.8; 20.1 s | 3.5; 20.5 s |
| 400 moves | 21.7; 40.1 s | 4.0; 42.2 s |

The 2.5 s were later halved. Moves had become shorter, so each wait gained less log: with no grace for verifications the follower fell 5.4 s behind, and with the change 3.5. Since [P1901](P1901-moves-wait-for-a-straggler.md) they are 10 s.

**What it costs.** Nothing while all replicas keep up. Otherwise mirrors last longer, by as long as that replica needs to catch up. On the full grid moves also waited for replicas that were behind for lack of CPU time, which [no longer count](../delays-that-copies-do-not-cause.md).

**What is left.** A replica that is known to be slow, or short of disk space, is never waited for. Nor is one that needs over 5 s for each copy. One that needs over 10 s for the moves that run at once still loses ground, though more slowly.
Each catches up when the moves stop, or takes a peer's state. That is [S641](S641-moves-outpace-a-slow-follower.md).

**The test.** `TestAFollowerThatWasLeftBehindDoesNotLoseGroundWhileMovesKeepComing` (`sim`), which fails without the fix.
