# P5204: the kill of a local node waited for its next process

**Found by** `TestLeadersAreKilledAtEveryStep`, once, on a busy machine: `process 5686 has not ended 21s after the signal "killed"`. The rollout had ended well after 12 s, with that node.

**The cause,** by reading. A kill waited until the node's folder had no process. A rollout starts a node that has died, and can do so between two of the killer's looks. 409739d9 has the same code.

**The fix** (`localgrid/node.go`). A kill or a stop waits only for the process that it has signalled.

**The test** is `TestAKillEndsThoughAnotherProcessHasTakenTheFolder`. Without the fix it fails with the same words.
