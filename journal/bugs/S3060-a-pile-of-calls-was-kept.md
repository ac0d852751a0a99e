# S3060: a gateway kept its pile of calls for a slow follower, and took long polls for one

No answer was wrong, and no release had this.

**Found by** a run with a throttled follower that its group needed. The calls under way stayed near 2,048, and waited for up to 3 s, long after refusals had begun.

**The cause.** Since [S2910](S2910-an-outage-was-taken-for-strain.md) a gateway heeded a strained leader only while it had 2,048 calls open. Each time that refusals brought it below that, it let calls in again.
And any open call counted, so a gateway with 2,048 long polls refused calls where nothing had piled up.

**The fix.** The pile only begins the refusals, and they last for as long as the strain. Calls that their services had taken 1.6 s before the strain was first heard of don't count.

| the longest wait of the last calls | before | after |
|---|---|---|
| in the scenario below, four seeds | 1.39 to 1.46 s | 0.87 to 0.93 s |
| `weak-majority` on 32 cores, the last 3 s of the absence, three runs | 2.3 to 2.9 s | 2.1 to 3.5 s, so no gain shows there |

About as many calls are refused as before. The longest wait of a whole run is the same, since the first calls have it.

**The tests.** `sim`: `TestOnceCallsHavePiledUpForASlowFollowerTheLaterOnesWaitLittle` and `TestLongPollsAreNoPileForASlowFollower`. Both have the default limits.
