# S1220: a flood of dear calls was let in again after each move, until minutes of work waited

**Found by** whoever wrote the drill `overload`, as part of [P100](P100-a-backlog-on-few-cores-outlasts-ten-seconds.md). Its calls were then made six times cheaper.

**How it showed.** Clients flood a service whose handler calls a slow one, which moves every few seconds. Accepted calls ended up to 170 s after the flood.

**The causes** were seen in traces of the gateways' queues, on real processes and in the simulation.

- An overload is that of a group, and begins only when its queue has doubled. A backlog moves with its service, so it could double again after each move.
- A gateway that starts amid a flood has not seen the queue grow. Nor has one whose clients were away for some seconds, which ends an overload.
- A queue that stands at over 5 s is an overload too. But it counted as calm after 400 ms without a reported wait, and slow calls report seldom.

The last bound is that handlers get `ErrNoRoom` at a wait of 10 s. A mailbox needs 2.5 s after a move to report so long a wait.

**The fix** is `noteOnwardWait` in [`router/onward.go`](../../internal/gateway/router/onward.go). A group is overloaded at once if a handler's calls will wait there

- for over 400 ms, and its service has had a call refused in the last 3 s for where that led; or
- for over 2 s, and its tenant has overloaded some group in the last 10 s, at any gateway.

Also, a reported wait now holds until the next report, or until it has run out.

| seconds until the last outcome, in the simulation | before | the first rule | all |
|---|---|---|---|
| the callee moves every 3 s | 86 | 0.7 | under 10 in 20 seeds of 20 |
| a gateway restarts every 3 s | 11.7 | 11.7 | the same |

When gateways reminded each other only once a second, one seed in six still took 11.2 s.

**Not built.** To hold a service's clients while its own calls are seconds of work would stop the reads of any service that has sent a batch. To refuse at every long wait would refuse after each slow spell.

**What it costs.** In the 10 s after an overload, a tenant's bursts and slow spells get less patience. A gateway that refuses sends each other one ten small frames a second. Older builds ignore those.

**What is left.** The drill has its first weight again, and on 5 cores it takes about 14 s: see P100. Resends in doubt are still let in, and so are calls while a callee has given no outcome for a second.

**The tests.** `TestAFloodOfDearCallsLeavesUnderTenSecondsOfWork` (`sim`). In `router`: `TestAnOverloadFollowsItsBacklogToAnotherGroup`, `TestAGatewayThatStartsAmidAFloodLearnsOfItFromTheOthers` and `TestAQueueOfSlowCallsThatStandsIsAnOverload`.
