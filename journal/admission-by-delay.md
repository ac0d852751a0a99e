# Admission by delay

[The rules as they are](../docs/overload.md#when-calls-are-refused). This replaces the ceiling of [the gateway's backlog](backlog-at-the-gateway.md).

**The problem.** Nothing bounded a backlog in time. The gateway judged each service alone, after a second, and then kept its queue from growing without draining it. Each service
could begin a client's call every second whatever waited. At twice the best rate the p99 was 14 s, and in `hot-group` callers waited for 9 s.

## Who decides

| | why not, or why |
|---|---|
| a fixed cap on a gateway's open calls | It gave a p99 of 148 ms in a prototype. But it refuses after every pause, counts deferred replies, and refuses bystanders. |
| a controller in each group's state machine | It would not see the calls that a gateway or a caller holds back, and can't tell its own pause from idleness. It needs a new stored format. Reasoned, not tried. |
| the gateway learns which services lead to the hot group | In `hot-group` the same service and method lead there or not, by the body alone. Reasoned, not tried. |
| **the gateway judges groups, and the group judges calls** | The gateway sees a whole backlog and every outage. Only the handler knows where a call leads, so it is run and undone. Nothing new is stored. |

## When a queue is an overload

CoDel acts on any queue that stands. But `bench`'s own loading keeps 32 pages in flight, and never resends a refusal; so do many users' programs. A pause of 2 s at 80% leaves a queue that stands for 8 s.
What marks an overload is that the queue *keeps growing*. Estimates of the wait rise by themselves while a service's rate is being learnt, so growth is counted in calls. The tenant's open calls must rise too,
or a backlog that passes from one group to the next would look like growth.

The first gateway to refuse stops the growth for all. At twice the capacity a second gateway would then never act, and the queue would stay long. So gateways warn each other, and a warned controller needs half the evidence.

## Holes

A refusal leaves a hole in a session, and the calls behind it are already in the group. They used to wait there for the missing number. Now an attempt that names groups to avoid gets `gap` at once.
If all of them were sent again, a session would get through one refusal in each round trip, and a busy one would fall ever further behind. So all but the last are refused with it.

In `hot-group` and `storm` on 32 cores, some sessions then stood still for 6 s. By reading, there were two ways. A resend was refused while its first attempt was lost, so the gateway waited to hear of that one.
Or a call that named no group to avoid waited in its group for a refused number. Now only a call that can't have run may be refused, and any other behind the hole ends at once as `timeout`, on which the Go client begins a new session.
Neither was the common way, and the stalls went on. A trace of the router showed it at once: a call behind the hole waited for over a second, was resent as one that may not be refused, and so waited for the missing number. Such a resend now gets its gap at once too.

## On 32 cores

One quiet EPYC, which carried about 180,000 calls/s, less than I had guessed. So no run was at 80%, and `blip` became an overload. The builds were `240d5f72` and the next, both before that last fix.

| offered, calls/s | runs | answered | p99 |
|---|---|---|---|
| 378,000 (`blip`), from 2 s after the pause | 2 | 169,000 to 192,000 | 100 to 218 ms |
| 500,000, in the fourth second | 2 | 167,000; 182,000 | 68; 67 ms. The first second's calls waited for 2 s |
| 1,000,000, in the seconds 6 and 7 | 6 | 54,000 to 182,000 | 84 ms to 1.4 s. The first second's calls waited for 4 s, and five runs had sessions that stood still |

The controller needs about 0.7 s however great a flood is, so its first backlog grows with the flood.

## The cap

Refusing in the group alone was not enough. A callee's wait is a round trip old, so all calls were let in, and then none. And each refused call had been logged and run on every replica.
These are single runs of `throughput` with groups of 3, on four cores of a busy machine that carried about 60,000 calls/s. It was offered 105,000; the figures are of the seconds 4 to 8.

| | calls/s | p99 |
|---|---|---|
| refusals in the group alone | 43,000 to 49,000 | 0.8 to 1.3 s |
| and a cap at the gateway, with backlogs remembered for 1 s | 39,000 to 56,000 | 0.2 to 1.0 s |
| **remembered for 3 s, and the cap grows half as fast** | 48,000 to 54,000 | 167 to 315 ms |

In the second row the cap undid itself: once it worked, no callee had a backlog, its expectations failed, and it was lifted. In one run some calls waited for 6 s. By reading, they were held at the gateway behind a refused one, and were
sent one by one, only to hear of the gap. They now end with it. That guess was probably wrong: see "Holes".

## What the simulation found

- A service that holds its clients let in one *attempt* a second. With calls being turned back and sent again, resends took those turns, and a session starved for a minute. Resends are no longer held.
- Three checks took a handler that had begun, or had succeeded, for one that had taken effect. They now forget a run that the host says it has undone. The mutant `keep-a-call-that-is-turned-back` shows that a refused attempt which runs is still caught.
- The surge that seeds now draw was at first more work than a tenant's quota, or the smallest drawn entries, could do in the time that a seed allows. It spares tenants, and is sized by the entries.

## What stayed

I meant to delete the holding of clients' calls by a caller with many unanswered ones. It is what keeps a backlog that *is* tolerated out of the groups, where [it made calls dearer](overload.md), and
the only thing that pushes back on a service which sends without waiting for replies. It now leaves out the groups for which calls are refused.
