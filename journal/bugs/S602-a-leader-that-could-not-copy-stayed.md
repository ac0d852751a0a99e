# S602: a leader that could not copy, and heard too few that could, stayed

**How it showed.** In wide seed 1800409 a move was aborted after 30 s, though three of the destination's five replicas had its copy, and were in touch with each other.

**The cause.** The leader was cut off from two of those, and from the source. [Such a leader gives way](S140-a-leader-hears-too-few-copiers.md), but it took a copy for stalled only once it had that copy itself.

**The fix.** It is enough that any replica which it hears has the copy (`reportCopies`). It hands over to that one.

**The test.** `TestALeaderThatCannotCopyAndHearsTooFewCopiersGivesWay` (`sim`), which fails without the fix.
