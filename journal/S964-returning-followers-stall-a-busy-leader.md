# S964: followers that come back stall a leader with little to spare

Open. It is what [S742](S742-returning-followers-took-their-leaders-machine.md) has left. No answer is wrong.

**Found by** whoever ran [the full grid](the-full-grid.md#the-seventh-question), where calls waited up to 30 s as many minorities came back. In one busy group they waited 6 to 8 s.

**The cause,** as far as it is known. Three returning followers are sent four times the log's growth, and 16 MiB a second more, whatever their leader has to spare. Calls queue behind that work.
The full grid also had changes of leader ([S962](S962-the-lead-went-round-for-late-answers.md)) and moves, and its waits were never traced.

**The test.** `TestReturningFollowersDoNotStallALeaderWithLittleToSpare` (`sim`) is expected to fail. It charges each machine for the bytes that it sends. Calls wait 0.2 s before the return, and 1.3 s after it. Its leader doesn't give way.
