# Holding a backlog at the gateway, and refusing there

The figures are from scripts in `internal/gateway/router/overload_test.go`, where a service of a fixed capacity runs on a simulated clock,
unless they say otherwise.

**The problem.** The router sent all that it was given, and slowed down only when a mailbox was full. At 300 calls a second, with a timeout
of 5 s, to a service that can do 185, replies fell to about none in 14 s: every call had timed out before its turn, and then ran anyway.
And a third of a gateway's time under a backlog went to walking the calls that waited.

## The window

Each service has a window on the calls that are sent and not acknowledged, by an outcome or by `Taken`.

| what limits it | why not, or why |
|---|---|
| the time until an answer, as in TCP Vegas | It can't tell a queue from a slow disk, a long round trip or a deferred reply. Reasoned, not tried. |
| a rate that the group grants | Gateways would have to share it out, and it needs a timer. Reasoned, not tried. |
| the wait that the group reports for that service's queue | Chosen. Above 100 ms nothing more is sent; below, two calls go for each one acknowledged. |

A calm service has no window. At twice a capacity of 500 calls a second, the group's queue stayed under 55 calls with a round trip of 5 ms and
under 92 with one of 80 ms, and the service was never idle.

**Wrong guess.** We expected the window to take care of an outage too. After a pause of 10 s, at 80% of a capacity of 1,000, the group got
23,000 attempts in 5 s, and refusals followed for 12 s. There was no window yet, so all that was held went at once, on top of the first attempts,
which the paused leader still had. Its answers to the duplicates ended no call, so they looked like silence and caused more resends. Now a
backlog older than 3 s begins with a window of 16, any answer counts as a sign of progress, and nothing is resent to a leader that has been
silent for a second. That script now has no refusal.

## Refusing

Calls are refused at the tail, as they come. To drop them at the head, as CoDel does, would leave holes before calls that have been accepted.

- **A call that would not begin within half of its time.** The other half covers the estimate's error. The 300/185 case gives 185 replies and
  115 refusals in every second from the fifth on. At ten times the capacity, with deadlines of 1 s, 211 calls got a reject in the second second,
  because the estimate is cautious at first. From then on the group got no more than it could do.
- **A standing backlog may not grow.** A limit on the wait itself would refuse calls after every long pause, although that backlog drains. So
  once the oldest held call has waited 5 s, the length has a ceiling, an eighth above its peak. It sinks by one for every 16 calls served, until
  the wait is under 5 s. It is not lifted then: for the next 5 s the oldest call would say nothing of what had been let in, and refusals would come in waves.
  At twice the capacity they begin after 11 s, and then vary by 6%.
- **The ceiling now comes after 1 s,** and still sinks only from 5 s, so a client that keeps a fixed number of calls in flight is refused no sooner than before.
  With 1 s alone, the script with a pause of 10 s had about 450 refusals, while resent calls were being answered. So for 5 s after any group's return the old
  limit holds. And on real processes a service gets 2 calls a second, too few to tell growth from chance. So no ceiling refuses while the gateway as a whole
  ends more calls than it gets. Judged by the last second alone (`c3a555f`), one slow second had 8,192 calls refused. The balance now fades over a few seconds.

**Holes.** A session's next numbers are on their way when one is refused. The router refuses those too, each as `overloaded` if that is true of
it and otherwise as `gap`, so that a patient call is not lost to the deadline of the one before it. The client takes the numbers back when none
can run. To begin a new session instead would mean waiting for the old one's backlog, with nothing queued behind it, at every refusal.

**A call whose deadline passes while it is held** goes to the group without its body, if a later number waits for it. A group whose clock
is behind the gateway's refuses that attempt, and the next has the body. At first we moved the deadline back instead, so that no clock would let the call
run without its body. But then a gateway with a fast clock had calls rejected before their deadlines.

## Waiting costs nothing

Timeouts are in a timing wheel. Only the oldest unanswered attempt of a service is looked at for a resend, and the next call to send is found by a
cursor. The client keeps a list of the calls to resend, and a cursor behind those that are overdue. On a busy machine:

| services, calls that wait | the router's tick (`BenchmarkTick`) | the client's sweep (`BenchmarkTend`) |
|---|---|---|
| 1, 100 | 2.4 µs | 1.0 µs |
| 1, 100,000 | 5.1 µs | 0.8 µs |
| 2,500, 5,000 | 35 µs | 27 µs |
| 2,500, 200,000 | 42 µs | 33 µs |

A calm call pays for its timer. In six runs of `BenchmarkCalmCall` on that machine, it took 0.33 to 0.47 µs of CPU before and 0.36 to 0.56 after
with one service, and 0.97 to 1.7 before and 0.75 to 1.7 after with 30,000. It has not been measured on a quiet machine.

## Replies that miss their gateway

**The problem.** A call that a service has taken, and whose reply it has put off, is resent only every 8 s, so that waiting costs nothing. In the check
from outside, some calls then timed out after 8 s, and their next attempt was answered at once.

**How I found the cause.** I ran that check's `restart-two` and `full-minority` three times each on groups of three, with leaders printing where each
reply went, and gateways each taken call that had lasted 6 s. The check failed in the same two ways. In all, 589 such calls ended over 1.5 s after their
reply had been sent, and each of those replies had gone to another gateway. A reply went only to the gateway that had asked *last*. But a
gateway goes on with a call whose client has hung up, and resends it after each change of leader, and so took the reply from the gateway at which the client
waited. I had expected lost frames, and found none. Two stories show that those would have cost the same 8 s.

| how a reply missed its gateway | now |
|---|---|
| It went to another gateway that had the same call | Once two gateways have asked, it goes to all. A list of them would make each ticket larger, for a rare case |
| A full link or a cut of under a second lost its frame, with no broken connection | A replica's answer to a probe says how many frames of answers it has sent to that gateway. If the gateway has had fewer, it resends the group's taken calls |
| The service had moved, and the reply was lost at its new owner, which the gateway wasn't watching | A service that leaves with replies put off has its new route sent to all gateways |

A number in each frame would not show that the last one was lost, so the probes' answers would need the count anyway. Probes go every 100 to 500 ms while a
group has work. The count doesn't say whose answers were lost, and a hostile service can keep a link full. So a taken call is resent no sooner than 1 s after it
was taken, then 2 s, then 4 s, as one with no answer is. The calls are walked only when a loss is found. The resend after 8 s remains, for ways that we haven't thought of.

## Tokens

Each token could take 512 MiB of a gateway's 1 GiB, so two could close it to all. They now share 1.5 GiB as an `admission.Pool`: one alone
stops at 307 MiB, and a token that holds little is never refused.
