# One rule for a slow leader

**The problem.** A leader that ran for 10 ms in each 100 still sent its heartbeats, and kept the lead. In `sick-leader`, calls then waited for seconds, and many were refused.
`leader.tick` had four reasons about speed: it had applied nothing for 2 s, a follower had finished a replay first, its flushes were eight times a majority's, or
[its hypervisor stole time](stolen-time.md). Each was added for one incident, and none saw a quota, a greedy neighbour or a slow link.

## Options

| | |
|---|---|
| A fifth reason, from the cgroup's `cpu.stat` | It would miss the next cause as well. |
| Hand over when calls wait long | That is also what overload looks like, and then each hand-over adds a stall. |
| Let followers judge by the leader's heartbeats | They would have to campaign against its lease. A leader that runs at all can hand over, and one that doesn't is replaced anyway. |
| Compare the time that replicas take for an entry | Half the followers read transcripts, and the leader uses up to four cores. |
| **Each replica measures what a call would wait for it, and the leader compares** | Chosen: [`handover`](../internal/replica/handover/handover.go) decides, and [`delay.go`](../internal/replica/delay.go) measures. |

The measures are symptoms: late ticks, slow flushes, the round trip to a majority, and followers that sit idle while the leader is still applying. Replicas ping each other only
while the leader's calls wait 30 ms or more, so a healthy group sends nothing new. A follower that doesn't reach a majority is no candidate.

## What keeps it from oscillating

A quota that only a leader uses up makes every leader look sick beside its followers. So a hand-over multiplies the next leader's patience by 16. That is
taken back if the old leader is still slow as a follower, and mostly taken back if the new one serves well. In the simulation, where whoever leads is throttled, the lead moves twice in 50 s.

## Wrong guesses

- The first design added the causes up. But a throttled leader also sees its followers' progress late, so both seemed to have a second's queue, which hid 150 ms of waiting for the CPU. Each cause is now compared by itself.
- A ratio of 3 was to do for all causes. It moved the lead of a healthy group while `bench` read its values back: the leader seemed 3.8 times as slow to apply, probably because only it makes the replies. Applying now needs a ratio of 8.
- A follower's last second was taken for what it could do. On a host with ten runnable threads for each core, the lead of a group of three then moved 7 times in 80 s, each time to whoever had just been lucky. A follower now offers no better than its last ten seconds.

## Finishing first is no proof of speed

A follower that had finished an entry which the leader was still running was taken to have no queue. On machines of two cores that is true of nearly any follower of a busy group, since only the leader's
machine also carries the calls and the streams. In one run of the full grid the lead moved 59 times for this cause, and 6 times for all others. Each new leader was as busy as the last, and the run's two longest waits, of 5.8 and 5.4 s,
began within about a second of a hand-over. Of equal followers the one that had applied most was chosen, in one case a machine that lost twice as much time to its hypervisor.

Now each replica measures for how much of the time it has entries to run. The leader's queue is scaled by the ratio of those times, so a follower must be four times as fast, and the fastest is chosen. A leader that is only two or three times slower stays, unless its ticks are late too.

## What is given up

The rule for stolen time fired at three quarters of a core, and gained 20 ms at the median. This one fires only if that makes ticks 10 ms late. It has not been tried on machines with stolen time.
