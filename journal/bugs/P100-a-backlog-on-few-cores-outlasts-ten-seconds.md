# P100: on few cores, an outage's backlog outlasts the 10 s

**How it showed.** In [the check from outside](../runs-of-the-outside-check.md#the-runs-of-9f1dafe), `meridian bench workloads/two-down.toml --seed 94107 --scale 0.35`, on 9 cores, healed in 13.8 s, where D43 promises 10.
`draw outage` 94022, at a scale of 0.2 on 7 cores, took 17.7 s. No answer was wrong.

**The cause.** Callers go on sending through an outage, and nothing sizes what waits by how fast it can be worked off. In `two-down` 107,000 calls waited. The group answered 3 s after its processes were started,
and calls then ended in every second, while 35 replicas kept the 9 cores about 90% busy. On 28 cores the same run took 5.2 s, and at the full rate 8.4 s. But `f65167d` healed that `two-down` in 7.0 s on the same 9 cores, with 1,060 µs of CPU a call against 1,280, so **the fixes since may have caused the miss.** One pair of runs doesn't prove it, and the older program had the machine to itself, where the newer had two grids on the other cores.

**Open.** Nothing was built, and no fix is possible for every load. The sender's group can't know what a call will cost its callee, which is down, and a call that it has accepted must run.
So to end them all in 10 s it could accept only as many as would fit if each took the longest that a handler may: some tens, where a group that is down is to be kept megabytes of calls.
The misses above might be removed by making calls cheaper again. That was not tried.

**With dear calls.** The drill `overload` has calls of 3 million steps. Admission once let in minutes of those, which was [S1220](S1220-a-flood-of-dear-calls-slips-in.md).
With 31 nodes on 5 cores, the drill still took 12.6 to 14.0 s in three runs with most of that fix (and 8.8 and 15.5 s in two without it). Each flooded service ran only 6 or 7 calls a second there.
At that rate the drill's HTTP sessions alone, which never give a call up, hold about 7 s of work for one of them. More is accepted in the first second, before any call has shown what it costs. With groups of 3 it took 6.7 s.

**The test.** `TestABacklogOfSlowCallsEndsWithinTenSeconds`, in `internal/testing/sim`, is expected to fail. It shows the same cause on a simulated clock: 400 calls of 50 ms end 22 s after the outage. With 100 it passes.

**Found by** whoever ran the check from outside, who had written none of the code.
