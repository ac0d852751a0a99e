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

**What it costs.** No round trip, unless the service is among forgotten stamps and the client has had no outcome from it for minutes. Each call and answer has a varint more, and in a pipeline its tag takes 7 bytes.
The pipeline keeps its version: the era is optional there, so old clients and old gateways go on working with new ones. The effect on speed was not measured.

**What is left.** In such a time, a client's first call is refused for its era. If a fault loses just that refusal, the client can't know that the call has not run, and reports `expired`. Only a round trip before every first call would
avoid that. A client that kept withdrawing calls could keep the others' calls refused, until [L960](bugs/L960-old-calls-kept-fresh-ones-refused.md).

**The tests** are `eras_test.go` in `host`, `router`, `sim` and `client` (on real processes), the second half of the client's model, the random resends of `host`, and the seeds: most sessions use eras, and a trial of the wide seeds puts them among forgotten stamps.

500 ordinary seeds, 220 wide ones and 30 more with that trial passed, and so did 400 seeds of random resends. In eight seeds of the trial, calls were known to be fresh by their eras 810 to 7,047 times. With eras that never grow stale,
each of three such seeds ran a call twice. A client that gives a call in doubt a new era fails its model.
