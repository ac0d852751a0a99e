# Wrong clocks

**The problem.** A group had one time: the median of its replicas' wall clocks, which was never allowed to go back. Four of seven
clocks that were an hour ahead for 3 s left it an hour ahead, and it then ran at half speed. Every fresh call looked an hour old
and was `expired`, for two hours by calculation. A move didn't help, because the service took its time along. With three replicas
down, the "median" was the slowest of the other four.

That time couldn't go back for a reason. A session was forgotten when it was old, and a resend was refused when it was old, so
"never twice" rested on what was old staying old. One number did three jobs: it measured durations, it was compared with clients'
stamps, and it was the handlers' `Now`.

The simulation had stepped clocks all along, but one replica at a time, and it healed by putting all clocks forward to the furthest.
Its comment even said why.

## The choice

Give each job its own time, and take safety away from all of them.

| | comes from | goes back | used for |
|---|---|---|---|
| steady time | the leaders' monotonic clocks | never | lives of records, deadlines, pacing, the registry's timeouts |
| wall time | the median of the live replicas' wall clocks | may | refusing a stamp that is out of step; times that people read |
| a service's calendar | the wall time, or else steady time at 15/16 | never | handlers' `Now`, and timers |

A service keeps the newest stamp of any session that it has forgotten, and runs nothing at or below it. That is the whole argument
for "never twice" ([`host/clients.go`](../internal/statemachine/host/clients.go)). The wall time is a fact in the entry, logged only when it
has moved a millisecond against steady time, so most entries are no larger.

Steady time stands still while a group is down. At first a leader took the highest steady time of any replica, so that a restart
would lose none. But a replica that had stayed up through an outage then put the time forward by the whole outage, after the group had
run new calls, and their outcomes expired at once (2 seeds in 37,546). A leader now sets its clock only before its first stamp, and
only from replicas that follow the term of the last stamp in its log ([`replica/clock.go`](../internal/replica/clocks/steady.go)). Counting only
from that last stamp was tried first. It lost a pause that fell between an entry's stamp and its application, and
`TestADeadlineKeepsItsLengthAcrossAMove` failed.

## Options that were reasoned through, and not built

- **Limit how fast the one time may advance.** A forward step can't be told from a group having been down, so after an hour's
  power cut every fresh stamp would be in the future.
- **Keep one time, and let it go back.** With the watermark that is safe. But a forward step would still drop every saved outcome
  and end every deferred reply at once, which costs answers and not just time. And handlers' time would go back.
- **Only the watermark.** This was the first plan, and it has a hole. If a gateway is as wrong as the group, its calls run with
  stamps from the future. Forgetting those puts the watermark in the future, and the outage is back. So forgetting goes by the
  *settled* wall time, which leaves out the forward jumps of the last 12 to 24 hours. Erring that way costs only memory.
- **Raise the watermark to the wall time less 5 minutes**, which is simpler than raising it to real stamps. A group that was made
  under a wrong clock would then shut out callers whose clocks were always right.
- **Remember forgotten stamps as intervals.** The outage would only be put off until the true time reached the wrong interval.

A calendar that never goes back can't also be right a minute after a long forward step. So each node ignores a step of its own
clock until it has lasted 20 s. It can tell a step from downtime, which the group can't, because its monotonic clock runs through
the first. The price is that a correction also takes 20 s. What is left is in [the guarantees](../docs/guarantees.md#wrong-clocks).

## Figures

Real processes, one group of 7 and two gateways, on a machine with a load average above 100 on 32 cores. One run of each.

| four replicas of the group and of the registry, and both gateways | before | after |
|---|---|---|
| an hour ahead, and put right within a few seconds | the next call from either client was `expired` | 200 calls served, the longest in 42 ms |
| restarted an hour ahead, and then put right | not reached | served again after 20.6 s |
| one clock an hour behind, three replicas down | not reached | 200 calls served, the longest in 11 ms |

Random seeds catch the mutants `wall-time-never-goes-back` and `expire-calls-by-an-unsettled-clock`, each at seed 6 when this was
written. Eight further edits, each of which took out one rule of this design, were tried against the scenarios. Seven failed one at
once. The eighth, not shifting a service's steady time when it arrives, passed: the scenario's deadline happened to fall while the
service was back in its first group. It now falls in the other.

**What the check from outside found.** `status` first reported only what a machine's clock shows. So for the 20 s after a correction it
called the grid healthy while calls were still refused. It now also names a node that has yet to follow its clock. The check also saw
a call with an hour-old stamp run, once, while most clocks were an hour behind. That can't be prevented: to the group it is the same
history as having been made with clocks that were an hour ahead and are now right, in which the call is fresh and must be served.

**The simulation changed too.** Its fault "time passes" used to move wall clocks only, which no longer expires anything. It now moves
the monotonic clocks as well. A call may be told `expired` only if it is truly old, and no longer if it is old by any clock. A client
gives up on a call that is truly old and is refused for its stamp, as the Go client does.

## A jump needs the gateways

**The problem.** On real processes, four of a group's seven clocks were two days fast for 35 s. That outlasts the 20 s for which a node
ignores a step, so the group followed, and every service that ran took its calendar along. At 1/16 that takes 32 days to make up. `status`
looked only at the nodes' clocks, which were right again, and said healthy. It took less than that, too. A new leader stamps its first
entry once it has four readings, and three wrong clocks can be most of those: in a story, a minority of wrong clocks put a service two
days ahead within the first few changes of leader.

**The choice.** A leader has three estimates: its replicas' median, the gateways' median, and the time in the log carried on by steady time.
If the first is within 10 s of the last it takes the first, and otherwise the middle one ([`replica/wall.go`](../internal/replica/clocks/wall.go)).

| | replicas | gateways | steady time | the group |
|---|---|---|---|---|
| the replicas are wrong | jump | stay | stays | stays, and serves |
| the gateways are wrong | stay | jump | stays | stays |
| all clocks are corrected, or the group was down | jump | jump | stays | follows |
| the group was down, and came back with fast clocks | jump far | jump | stays | follows the gateways |

A gateway's clock comes with its probes, which now go to every replica once a second, and no longer only while a leader is unknown. That
replaces the reading that came with its questions to the registry. Calls follow a probe, so a group that has been down has the time
before it has a call. The entry and the state machine are unchanged. The price is two small frames a second between each gateway and
each replica, and connections between them that stay open.

The others were reasoned through, and not built:

- *Ask the registry and other groups.* A machine usually has a replica of every group, so the same four machines mislead all of them. If
  they gave their groups' times instead of their clocks, then after an outage of the whole grid all would agree on the old time. It would
  also need a rule for when the registry is down. A group that has a call to run has a gateway.
- *Believe clients' stamps.* Clients may be hostile.
- *Jump only when all replicas agree.* One machine that comes back with the time at which it stopped would hold the group behind, and
  all calls would be refused. And seven machines with one bad time server still jump.
- *Keep the median for stamps, and hold back only the calendar.* That is a third time for each group, and calls would still be refused
  while most replicas are wrong.
- *Wait longer than 20 s.* Any wait can be outlasted, and a correction waits as long.

**What it costs.** After an outage, steady time is itself wrong, so the replicas need the gateways to outvote it. With the only gateway
behind, a group that was down stays behind, which before it did not. That ends when the clock is put right, and `status` says so. The
opposite mistake lasts 16 times as long as it was large. For the same reason a group that took a wrong time keeps it until the gateways
are right too: `TestAForgottenCallDoesNotRunAgainWhenAllClocksGoBack` failed at first, because the simulation's healing put only the replicas'
clocks right. Steps of under 10 s are still taken on the replicas' word, so many of those can add up. That became [L826](bugs/L826-replicas-wrong-clocks-fail-calls.md), and is mended.

**Wrong guesses.** I expected a tie between two gateways to need no rule. Either choice lets one clock decide, so a tie goes to the
replicas only if all of them agree. And I thought it enough for a new leader to wait, up to 3 s, for the first gateway's clock. The story with
one wrong gateway of two passed only because the right one happened to probe first. When a change to the router altered which gateway
held a call, the restarted group heard the wrong one 0.9 s earlier, and jumped two days.

Waiting for all nodes would make each such restart wait for any that is dead. So a probe now says how many gateways there are, and a new
leader works out its time twice: from the clocks that it has heard, and with every silent replica and gateway counted as showing the kept
time. It waits, for those 3 s at most, only while the two differ. That costs 3 s after a long outage if half of the gateways are dead,
unless it is exactly half and all replicas are up. If the first gateway is behind, handlers can still see the time of the outage until
the next is heard, up to a second later.

**Status.** A leader reports the group's time, and how many services' calendars are ahead of it. The lead is worked out for the present,
since an idle group makes no entry that would show it shrinking.

**Checks.** Every seed now fails if a handler's time is further ahead than any gateway's clock has been, but for 10 s for each step.
That alone was too weak: the mutant `jump-on-the-replicas-word-alone` survived 400 seeds, because the one fault of clocks usually steps a
gateway's too. With a second fault, which puts only a group's clocks ahead, it is caught at seed 2. Seeds 710,001 to 712,000 passed before
that fault was added, and seeds 720,001 to 722,000 after; 375 of those had it. So did 730,001 to 731,500. The two older mutants were caught at seeds 132 and 91.
The cost of the probes on a large idle grid has not been measured.
