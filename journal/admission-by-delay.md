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

## What stayed

I meant to delete the holding of clients' calls by a caller with many unanswered ones. It is what keeps a backlog that *is* tolerated out of the groups, where [it made calls dearer](overload.md), and
the only thing that pushes back on a service which sends without waiting for replies. It now leaves out the groups for which calls are refused.
