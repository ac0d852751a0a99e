# When the router resends

Reasoned, and held by the scripts in `internal/gateway/router/router_test.go`. The intervals were chosen, not tuned.
The portions after "busy", and the walk of a queue, have since been replaced: see [backlog-at-the-gateway](backlog-at-the-gateway.md).

**The problem.** Any frame may be lost, and only the gateway can send it again. Resending late adds to the stall of a
move or an election. Resending early multiplies the load of a group that is slow because it is overloaded. One timeout
can't serve both, so the router resends at once on evidence, and slowly without.

| evidence | it resends | and not |
|---|---|---|
| an answer with a higher epoch | all of the service's unanswered calls, once | each call at its own bounce, which costs the later ones the rest of the bounces' trip; or the whole queue at each, which is quadratic |
| a leader with a higher term | all of the group's work | |
| a broken connection to the leader | all of it, when that leader or a successor speaks | at once: followers go on naming a dead leader, and each failed dial would resend everything |
| "busy" | twice what the service has answered since the last portion, pausing up to 800 ms | each call on its own backoff, where young calls overtake old ones and then wait for them in the mailbox |
| none | after 1, 2, 4, 4... s, if the service is silent or has answered a later call | a call whose service is still answering earlier ones: a mailbox is served in order, so it is only waiting |

The router meets every group at its start, not at first use. Otherwise the first move to a group would have a TLS
handshake and a probe inside its stall.

There is one timer, of 25 ms, and only while there is work. A tick looks at each service that has calls, and walks a
service's queue only when something in it is due.

**What a test found.** A throttled call could be sent in the tick before its deadline, and so ended as "outcome
unknown" although every earlier attempt had been refused. Such a call is no longer sent in its last 100 ms.

**What overload showed.** A saturated group had 75,000 calls waiting when about 54,000 had been offered. Reading the
router showed one cause, which a script then reproduced. It dated an outcome by the call's latest attempt, though in
a long queue the outcome is that of the first. So after one resend all that was sent in between looked overtaken and was
resent, and those outcomes did the same. An outcome is now dated by the oldest open attempt. The overload has not been
measured again. A service that is silent for a second is still sent its calls again, and a call that the client resends
after the gateway's timeout is new to the router, and so can still make others look overtaken.
