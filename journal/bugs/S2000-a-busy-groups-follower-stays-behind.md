# S2000: a busy group's follower stays behind, and a lost leader then costs the whole lag

**Fixed** by [catching up by a delta](../catching-up-by-a-delta.md). No answer was wrong, and nothing was lost. It broke D44: a lost leader costs its callers under 1 s.
A follower may still be 2 s behind before it first catches up so. The rest of this page is from before the fix.

**Found by** a model that tested the core, and had written none of the code.

**How it shows.** Three replicas had a core each, and 16 clients kept the group about 95% busy, with no refusals. Then its leader was killed.
`status` had said `degraded`, and named the follower.

| a call to a quiet service then waited | real processes, after a minute | the simulation, after 30 s |
|---|---|---|
| One follower's machine is a fifth slower | 14.2 and 7.7 s | 7.7 s |
| The machines are equal, and one follower had been down: for 30 s, or 15 s in the simulation | 22.5 and 24.0 s | 16.9 s |
| Either, in a group with time to spare | 0.0 s | 0.09 s |

**The cause.**

1. A leader paces itself by its fastest majority (`proposer.obstacle`), and fills all of that time. So no other replica has time in which to gain.
2. A follower replays all that it lacks, however small the state is. It fetches a state only once it is behind the leader's log, which keeps 256 MiB. That was about 4 minutes of this load.
3. No answer leaves before a majority has run its entry. So once the group needs that follower, all calls wait for its replay.

By reading, the three slowest of seven can all trail, so one loss is enough there too. That was not run.

## What was tried

Two fixes were built, and neither was kept.

- **Rests.** The leader makes no entry in the first 100 ms of each 300, while a follower is over 32 entries behind and has advanced in the last 2 s.
  It goes by the follower's hashes, since a status comes only once a second. The first version asked `Node.Live` too, and did nothing for a restarted follower, which doesn't count as live.
- **Fetching.** A follower that is over `CaughtUpEntries` behind the stable index drops its state, and fetches a peer's.

| in the simulation | as it is | rests | fetching |
|---|---|---|---|
| A slower follower: the leader's loss costs, after 30, 45 and 60 s | 7.7 s after 30 | 0.46 s each time | 0.97, 1.4 and 1.8 s; 3.4 s after 40 |
| A restarted one: the same | 16.9 s after 30 | 8.1, 3.6 and 0.33 s | 0.40, 0.11 and 0.11 s |
| Calls that ended in 30 s, in those two cases | 5,763 and 5,742 | 5,493 and 5,009 | 5,597 and 5,626 |
| Their longest wait | 85 ms | 142 ms | 106 ms |
| Other tests of `sim` that failed, without the tag `slow` | | 1 | 4 |

**Fetching is unsafe as built.** In seed 5, two of three replicas had no checkpoint at once, so their group could not have survived the loss of the third. The other three tests have full or hung disks, and in two of them the replica was left fetching.
Nor does it keep D44, since a slower follower falls behind again after each fetch. A large state would take longer to fetch than the replay.

**Rests help, but mend only a part.** With real processes, in one run each, the leader's loss cost 0.6 s with the slower follower, and 1.7 s with the restarted one, which was still 124 entries behind after a minute.
The group was then 79% and 61% busy. They were not kept, because:

- D44 stays broken until the follower has caught up, which takes over three times as long as it was down. By reading, one that is over a third slower never does.
- One slow machine takes up to a third of its group's time, for good, even if the group can spare it. [P1640](P1640-moves-waited-for-one-slow-follower.md) was that fault in moves.
- They count entries and not time. By reading, a distant follower of a group with many small entries is always 32 behind, so calls would wait up to 100 ms with nothing wrong.
- `TestCatchUpEndsThoughItOutlastsManyCheckpoints` failed, since its catch-up no longer outlasted enough entries. No new seeds were run.

**What a fix needs.** Rests are the better start. They should go by the time that the follower's replay would take, apply only while the group could not lose its leader without that follower, and end if it gains nothing.
To keep D44 throughout, the group must go at that follower's pace, so the fix also has to say how much of its capacity one slow machine may cost.

**The tests.** `sim`: `TestLosingABusyLeaderCostsUnderASecondThoughAFollowerIsSlower` and `TestLosingABusyLeaderCostsUnderASecondLongAfterAFollowersRestart` failed, and now pass.
`TestAFollowerKeepsUpWithAGroupThatHasTimeToSpare` is their control.
