# S176: a leader that hears too few disks with space takes its group for full

**How it showed.** In wide seed 20000071, at `50b41f7`. In a group of five the leader had lost its links to two followers, and one of the other two had a full disk. A move to that group was aborted for full disks, though four had space.
In a story the group refuses a move half a minute later. Nothing is lost.

**The cause.** A leader logs the credit that a majority of the replicas *that it hears* can give (`reviewCredit`), since it commits only with those. As long as it can commit, no rule has it give way. It is a sibling of [S140](S140-a-leader-hears-too-few-copiers.md).

**Open.** It was found too late, and nothing was built. S140's rule doesn't carry over as it is. A new leader holds all entries for 5 s while it waits for the silent replicas' credits, so if those are dead, each hand-over in vain would stop the group for as long.
Left to try: followers say whom they hear, and the leader gives way only to one that hears more.

**The test.** `TestALeaderThatHearsTooFewRoomyDisksGivesWay`, in `internal/sim`, which is expected to fail.
