# S964: followers that come back stall a leader with little to spare

Open. It is what [S742](S742-returning-followers-took-their-leaders-machine.md) has left. No answer is wrong.

**Found by** whoever ran [the full grid](the-full-grid.md#the-seventh-question), where calls waited up to 30 s as many minorities came back. In one busy group they waited 6 to 8 s.

**The cause,** as far as it is known. Three returning followers are sent four times the log's growth, and 16 MiB a second more, whatever their leader has to spare. Calls queue behind that work.
The full grid also had changes of leader ([S962](S962-the-lead-went-round-for-late-answers.md)) and moves, and its waits were never traced.

**Tried, and not kept.** The leader halved the followers' gain at each late tick, down to a quarter, and raised it again while its ticks were on time. In the test below the longest wait fell from 1.2 s to 0.25,
and the followers were ready after 50 s in place of 38. But the guarantees allow 15 s for each, ticks are late on any crowded machine, and it was not measured on separate machines.

**The test.** `TestReturningFollowersDoNotStallALeaderWithLittleToSpare` (`sim`) is expected to fail. It charges each machine for the bytes that it sends. Calls wait 0.2 s before the return, and over 1 s after it, where it allows twice as long as before. Its leader doesn't give way.
