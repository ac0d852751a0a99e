# S176: a leader that hears too few disks with space takes its group for full

**How it showed.** In wide seed 20000071, at `50b41f7`. In a group of five the leader had lost its links to two followers, and one of the other two had a full disk. A move to that group was aborted for full disks, though four had space.
In a story the group refuses a move half a minute later. Nothing is lost.

**The cause.** A leader logs the credit that a majority of the replicas *that it hears* can give (`reviewCredit`), since it commits only with those. As long as it can commit, no rule had it give way. It is a sibling of [S140](S140-a-leader-hears-too-few-copiers.md).

**The fix** (`replica/canvass.go`, and now part of [one ranking](../ranking-leaders.md)). S140's rule doesn't carry over: a new leader holds all entries for 5 s while it waits for the silent replicas' credits, so each hand-over in vain would stop the group for as long.
So while the replicas that it doesn't hear could make a roomy majority, a leader has its followers ask around, and gives way only to one that such a majority has just answered. They must ask, since a replica that
still hears its leader says nothing to the others. A follower that hands the lead back isn't tried again for a minute.

**Open: no follower that it hears can lead.** One that has used half of its reserve would hand the lead back, as a slow one does, so it isn't asked. If all that the leader hears are like that, the group stays as it was.
Electing a replica that it doesn't hear would not help. The only roomy majority is then the leader and all of those, and none of them has a link to the leader.

**An attempt, which failed.** The very full follower was given the lead, and kept it down to an eighth of its reserve. The marked test, whose service is small, then passed.
But of 40 calls that each stored 32 KiB, 15 ran and 25 had no answer after 20 s. As the code is, each is rejected with its reason. It was not kept.
What is left to try is a follower that passes entries on, without logging them, and passes their acknowledgements back.

**The tests.** `sim`: `TestALeaderThatHearsTooFewRoomyDisksGivesWay` and `TestALeaderGivesWayForSpaceHoweverItsLinksAreCut`, which fail without the fix, and `TestALeaderKeepsTheLeadIfTheDisksThatItDoesNotHearAreNoHelp`.
`TestALeaderThatHearsOnlyVeryFullDisksGivesWay` is expected to fail. Seed 20000071 passes at `50b41f7` with the fix applied.

**What it costs.** Up to 100 small frames every 300 ms in a group of seven, while it is in that state. The protocol has a new message, `Standing.canvass`. No stored format changes.

**Tried.** In 120 drawn stories of 90 s, with 3, 5 and 7 replicas and often a third fault, the lead was handed over 5 times at most. 150 wide seeds from 22002000 passed.
So did 297 of 300 from 22001000 that were changed to have only the trial with cut links, and 11 times the weight on full disks. The rule fired in 90 of the last 220.
The other three fail with the same trace if the rule is off in the trial that fails: see [S180](S180-moves-stall-while-links-stay-cut.md).

**Found by** a developer, in the way that is told above.
