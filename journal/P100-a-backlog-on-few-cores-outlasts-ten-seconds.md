# P100: on few cores, an outage's backlog outlasts the 10 s

**How it showed.** In [the check from outside](runs-of-the-outside-check.md#the-runs-of-9f1dafe), `meridian bench workloads/two-down.toml --seed 94107 --scale 0.35`, on 9 cores, healed in 13.8 s, where D43 promises 10.
`draw outage` 94022, at a scale of 0.2 on 7 cores, took 17.7 s. No answer was wrong.

**The cause.** Callers go on sending through an outage, and nothing sizes what waits by how fast it can be worked off. In `two-down` 107,000 calls waited. The group answered 3 s after its processes were started,
and calls then ended in every second, while 35 replicas kept the 9 cores about 90% busy. On 28 cores the same run took 5.2 s, and at the full rate 8.4 s. But `f65167d` healed that `two-down` in 7.0 s on the same 9 cores, with 1,060 µs of CPU a call against 1,280, so **the fixes since may have caused the miss.** One pair of runs doesn't prove it, and the older program had the machine to itself, where the newer had two grids on the other cores.

**Open.** Nothing was built, and no fix is possible for every load. The sender's group can't know what a call will cost its callee, which is down, and a call that it has accepted must run.
So to end them all in 10 s it could accept only as many as would fit if each took the longest that a handler may: some tens, where a group that is down is to be kept megabytes of calls.
The misses above might be removed by making calls cheaper again. That was not tried.

**With dear calls.** The drill `overload`, with 3 million steps a call, still had calls open 170 s after its last fault. That was one run, on 5 cores that other programs were using too, so each service ran only about 5 calls a second.
Two thirds of the flood were refused. But while the group counted as overloaded, the accepted calls at one service in front of it still grew from 500 to 1,400. How they got in is not traced. One guess is that no resend is refused while an earlier attempt may run, as after each move or change of leader.

**The test.** `TestABacklogOfSlowCallsEndsWithinTenSeconds`, in `internal/testing/sim`, is expected to fail. It shows the same cause on a simulated clock: 400 calls of 50 ms end 22 s after the outage. With 100 it passes.

**Found by** whoever ran the check from outside, who had written none of the code.
