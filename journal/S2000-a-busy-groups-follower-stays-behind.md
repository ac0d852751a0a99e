# S2000: a busy group's follower stays behind, and a lost leader then costs the whole lag

**Open.** No answer is wrong, and nothing is lost. It breaks D44: a lost leader costs its callers under 1 s.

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

**The tests.** `sim`: `TestLosingABusyLeaderCostsUnderASecondThoughAFollowerIsSlower` and `TestLosingABusyLeaderCostsUnderASecondLongAfterAFollowersRestart` are expected to fail.
`TestAFollowerKeepsUpWithAGroupThatHasTimeToSpare` is their control.
