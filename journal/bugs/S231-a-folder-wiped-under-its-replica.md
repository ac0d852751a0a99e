# S231: a replica whose data was wiped while it ran didn't heal

**How it showed.** A busy replica's folder was emptied. Its node ended, at every start, saying that the data was of an older build. With the folder itself removed, it waited until it was restarted. Nothing was lost.

**The cause.** The replica went on writing tables, which so had none of [the marks](L5-foreign-data.md) beside them. And only a process's start made the folder.

**The fix.** Before each life the node looks whether the folder is the very one that it has locked. If so it opens it and marks it again, unless it has someone else's mark. If not, it makes, locks and checks it as at a start.
It also opens the disk's reserve anew, which it would have gone on counting. For a node that is killed between such a wipe and its noticing, see [S1204](S1204-a-node-refuses-what-a-wipe-has-left.md).

**The test.** `TestAFolderThatIsWipedUnderItsReplicaIsClaimedAgain`, in `internal/node`. The finder's 25 wipes under load now all heal.

**What it costs.** Nothing that was measured.

**Attacked.** 65 wipes of 10 kinds under a running replica all healed, with 23,694 checked calls. But an old build's log that was put under a running replica got this build's marks. The first mend missed that `Open` reports a bad log apart, as a second model showed.
The folder is now marked only once its log has opened, which an old one's version prevents (`TestAnOldBuildsLogUnderARunningReplicaIsNotMarked`). An empty state may be made beside it first.

That model also found that the changed test no longer showed that the marks come back. `TestAFolderThatIsEmptiedUnderItsReplicaGetsItsMarksBack` does, on real processes.

**Attacked again.** An old build's log was put under a running replica, twice. The node refused it and ended, wrote no marks, and the group's 4,802 checked additions were right. As its page says, an empty state was made beside the log. In one run with an old state put there too, the replica had not noticed after 20 s, and went on writing its tables into that folder; no answer was wrong.

**Found by** a model that had written none of the code, on real processes.
