# Eras: telling a fresh call from a forgotten one

**The problem** is what was left of [L31](bugs/L31-a-full-pool-and-a-wrong-clock.md). A service that forgot very many sessions while clocks were ahead refuses their stamps for ever, and one day fresh calls have those stamps.
That page shows that nothing which a client chooses alone can help. So a call needs a number that the service has issued, and that is above the number of every call it has forgotten.

| what the number is | |
|---|---|
| a counter that rises whenever a session is forgotten | not built. Forgetting one session would outdate the number of every call in flight |
| a counter kept in each session's record and mark, with the highest forgotten one in the head | not built. It changes three stored records, and a session's number grows stale while the session lives. A mark of a call that expired a moment ago would outdate everyone's |
| one for the whole grid, which comes with the connection | not built. No service could check that it had been issued, and a made-up one would never grow stale |
| none: the client times the call by its own steady clock | not built. A suspended machine would then run a call twice |
| **the seconds of the service's own clock, in each call** | chosen |

That clock is replicated, never goes back and moves with the service. And a session's record already stays for 10 minutes of it after the last call. So every forgotten call has an era that is 10 minutes old, and nothing has to be
stored to know that. Sessions that were stored before there were eras need no conversion.

**Why no call runs twice** ([`host/sessions/eras.go`](../internal/statemachine/host/sessions/eras.go)).

1. Every attempt at a call has the same era. Only whoever made the identity gives it one, and gives it another only when every attempt has been refused. A gateway never adds one to a client's identity.
2. A call runs only once its era has begun. One from the future is refused, whether it is made up or comes from the service that this one was exported from.
3. The record of its session then stays for 10 minutes of the same clock, and the era is recent for less than that.
4. So a call with a recent era that has run meets its record. Any other call is judged by its stamp, as before.

No step needs a clock to be right, or to run at the right speed.

**Wrong guesses.**

- *That nothing at all need be stored.* `expired` also promises that a call which has not run never will. A service's clock stands still in an outage, so a call can expire for its age while its era is recent. If the wall time then went back, it
  would run. Not expiring such calls would have kept their sessions in doubt for 10 more minutes after each long outage. So the head keeps the highest era and the highest stamp of those calls, and a fresh call is above one of them.
- *That a refusal is enough to give a call a new era.* A router may have two attempts open, as after an election. It now waits until both have been refused.

**What it cost at first.** No round trip, unless the service is among forgotten stamps and the client has had no outcome from it for minutes. Each call and answer has a varint more, and in a pipeline its tag takes 7 bytes.
The pipeline keeps its version: the era is optional there, so old clients and old gateways go on working with new ones. The effect on speed was not measured.

**What was left,** until [clients asked first](#asking-before-a-first-call). In such a time, a client's first call is refused for its era. If a fault loses just that refusal, the client can't know that the call has not run, and reports `expired`. Only a round trip before every first call would
avoid that. A client that kept withdrawing calls could keep the others' calls refused, until [L960](bugs/L960-old-calls-kept-fresh-ones-refused.md).

**The tests** are `eras_test.go` in `host`, `router`, `sim` and `client` (on real processes), the second half of the client's model, the random resends of `host`, and the seeds: most sessions use eras, and a trial of the wide seeds puts them among forgotten stamps.

500 ordinary seeds, 220 wide ones and 30 more with that trial passed, and so did 400 seeds of random resends. In eight seeds of the trial, calls were known to be fresh by their eras 810 to 7,047 times. With eras that never grow stale,
each of three such seeds ran a call twice. A client that gives a call in doubt a new era fails its model.

## Asking before a first call

**The problem.** A first attempt with the era 0 is refused among forgotten stamps, and after a restore. If that refusal is lost, the call is in doubt, may never change its era, and is told `expired`.
So the Go and TypeScript clients, and a gateway for the identities that it makes, now have a recent era before they send anything.

| how the era is learnt | |
|---|---|
| an attempt with an era that never begins, which the service refuses | built once, and not kept. Each first call costs two entries, and a gateway that takes no eras runs the attempt |
| one era for a group, or for the grid | not built. Each service's clock is shifted by its moves, so the proof above would need a new stored number |
| with the service's row | not built. Rows come from any two groups, and only the owner has the clock |
| a list of waiting questions beside the router's queue | not built. It would need its own copy of the lookups, decoys and timeouts that hide a private address |
| **a question that waits in the service's queue, and is answered from the router's cache or by the owner's leader** | chosen |

The question is no attempt. Whatever becomes of it, its calls have not been sent, so the client's model needed no new case of doubt. The router asks each group about all its services at once
([`router/eras.go`](../internal/gateway/router/eras.go)). A gateway that is handing over asks its successor. Over HTTP the question has the call's own path, so a browser needs no second preflight.

**How old an era may be.** It is good for 10 minutes, and a call may be resent for 5. The other 5 are shared out: 2 minutes in a client, 30 s in a gateway, and 2 minutes since the group's last entry.
An idle group makes no entries, so its services' clocks stand. The leader could add the time since then, but a restart of the whole group takes that time back, and a call in doubt would hold an era from the future.
So a question to a group that has been idle for over 2 minutes is asked again as a confirmed one. That is the only entry that a question can cause. A frozen service gives the era in its head, from which its next owner goes on.

**A restore or a revival** outdates every cached era. A router gives none while the owner is down, and drops it if the service turns up elsewhere after that. The Go client doubts its eras after a second with no gateway,
and the TypeScript client after a request with no answer. Dropping them at every new connection was rejected: at a token's rate, new calls would then wait behind all the resends.

**What a first call costs.** Two groups of three and a gateway on four cores, over loopback, with the Go client. Old and new ran alternately, three times each, on a machine whose other cores were busy.

| | before | after |
|---|---|---|
| the median first call, to a service that is new to the gateway (ms) | 1.57, 1.70, 1.57 | 2.39, 1.91, 2.10 |
| the median second call (ms) | 1.24, 1.20, 1.36 | 1.61, 1.34, 1.18 |
| a new client that connects, calls once and closes; the gateway has the era (ms) | 2.11, 2.75, 2.25 | 2.77, 2.70, 2.31 |
| 20,000 first calls at once, to services that are new to the gateway (thousands a second) | 54, 46, 58 | 39, 50, 44 |
| the same from a second client (thousands a second) | 100, 92, 91 | 82, 89, 98 |

Over a real network a first call takes one more round trip to the gateway, and at most one more from there to the group. That was not measured.

**What is left.** A client's call through a gateway of an earlier release still has the era 0. So may one from a program that makes its own identities. A call that is sent with an era from before a restore or a revival
is refused and made anew, and is told `expired` if that refusal is lost. That is true of it: for all the grid knows, it ran before the loss.

**The tests.** `TestNoFreshCallExpiresAmongForgottenStampsWhateverIsLost` in the Go client's model, which also fails at any attempt with the era 0, and has a setting with old and new gateways.
`TestTheTypeScriptClientLearnsAnEraBeforeItsFirstCall`, and `eras_test.go` in `gateway`, `router`, `host` and `sim`.
