# S92: a leader that had replayed nothing made nothing stable

**How it showed.** In one of 240 random stories of small disks. After a power cut all three replicas were up, and the group never committed again, until a disk was given space.

**The cause.** Since [L32](L32-a-diverged-replica-is-believed.md) an index is stable only once a later entry says that it is witnessed, and the leader knew of that only from entries that it had run. One that restarts from a checkpoint
of its last entry runs none. Its followers had run them, so [they waited](S55-a-full-log-waits-for-a-later-entry.md) for the stable index before they would take another entry, and only another entry would have raised it.

**The fix.** A leader that begins reads its last applied entries back from the log (`readBack`).

**The test.** `TestAGroupWithFullLogsGoesOnUnderALeaderThatHasReplayedNothing` (`sim`).

**What it costs.** About 15 entries are read at most, once a term. No format changes.

**Attacked.** It held. By reading, the stable index is never below the log's base, so nothing before that is read, and only applied entries are. The story fails without the fix. Of 20 other seeds it passed with 15; the rest
missed its premise, that the leader has nothing to replay.

**Found by** a developer, in the way that is told above.
