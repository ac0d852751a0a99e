# The rules of overload in 4810e2f4

The manual once had all of these. [It now has](../docs/overload.md) only what a user needs. [overload](overload.md) has the measurements.

A group that is offered more than it can do refuses the excess, and those who ask for most are refused first. A call that waits at a gateway costs little, and can still be refused.
One that waits inside the grid is remembered by every replica at both ends. So Meridian finishes old work before it begins new, and keeps as much of a backlog as it can at the gateways. On a grid
that keeps up, none of this acts. [The journal](overload.md) has the measurements, and the designs that lost.

## What is charged to whom

| what | is charged to | a group has | beyond its share |
|---|---|---|---|
| messages that wait | the service that they are for | 256 MiB | its clients are told `busy`, and its callers' handlers get `ErrNoRoom` |
| unanswered calls, outcomes whose handlers have failed, deferred replies, sessions, timers, records of callers | the service that holds them | 128 MiB | it gets no new ones, and forgets idle callers sooner |
| unanswered calls that wait long | the caller | 8,192 | it begins one client's call a second, until some of those calls have ended |
| bytes that wait for a stream of over 2 MiB, on which senders take turns | the sender | 256 KiB for each sender | it doesn't run until the stream has taken them |
| outcomes that are saved for clients | the service | 128 MiB for each service, and as much again for deferred replies, of which each counts as 4 KiB | its clients are told `busy`; a call that would defer one more is rejected. So that one client can't shut the others out, a token's subject that holds under an eighth of the limit may go on, until the service has 384 MiB (512 MiB with the largest deferred replies) or a third more sessions |
| writes, while checkpoints are behind | the service | 250 KiB a second for each service, and down to 4 KiB as the cache fills | it skips turns |
| [loaded modules](../docs/sizing.md#modules) | the module | its budget | deploys and moves are refused. If the budget is lowered, [some services wait](../docs/sizing.md#modules) |
| calls of over 4 KiB on their way from a gateway | the service | 512 KiB from each gateway | services take turns at the gateway |
| [the time of handlers, and of the host's work for them](charges.md) | the service | | it skips turns |
| [calls in a gateway](../docs/security.md) | the token | 1.5 GiB in each gateway | `rate_limited` |

The first three rows are *pools*, which one rule divides among the services: [`admission.Pool`](../internal/platform/admission/pool.go). Each service has a small allowance, which shrinks in a group of over 2,048 services. Beyond
that it may grow while it holds less than a quarter of what is free, so the largest holder is refused first. In the first two pools a service may
always have an equal part, which is the pool's size divided by the number of services or by 64 if that is more, whatever the others hold. So those pools can grow to two or three times their size.

The second pool holds *records*. A move is aborted if its service's records would fill the destination's pool to over twice its size. That never happens to a service whose records fit in its allowances (16 KiB for
each of five kinds of record), or in an equal part.

Services that have a backlog take turns, and a longer backlog gets longer turns. A service that was idle goes ahead of them for some turns, in up to
half of the group's time. A service's clients and its other callers get equal time. All of this is decided by the log, so replicas agree on it.

## When calls are refused

Each gateway watches, for each tenant and group, the calls that wait for that group: at the gateway, in their service's mailbox, or because their handler has called
a service there that has a backlog, or whose stream is over 1 s behind. Deferred replies and acknowledgements don't count, and neither do calls that wait for a group that is down.

A long queue alone is no overload. After a burst or a pause it drains, and behind clients with a fixed number of calls in flight it stays level. A group is *overloaded* if

- its queue has risen to a new peak in three intervals of 100 ms and has doubled, and calls wait for over 400 ms. A queue of under 64 calls must also have been rising for 0.8 s. Within 10 s of another overload, two intervals and 200 ms are enough; or
- calls wait for over 5 s, and the queue has shrunk by less than a sixteenth in 5 s.

An overload follows its backlog when a service moves. For 3 s after a service's call was refused for where it led, any group in which that service's calls wait for over 400 ms is overloaded too.
For 10 s after a tenant has overloaded a group at any gateway, a wait of over 2 s does that for all of its services' calls.

A queue also grows while its group is slower than usual: in an election, or beside copies and catch-ups. That backlog drains. So in a queue's first 5 s, growth counts as overload only if the tenant has caused most of it:
it sends more calls than usual, and more than are being answered. The gateway counts only calls of the methods that are waiting.
Those 5 s begin anew whenever the queue has shrunk and calls wait under 200 ms. If traffic has just risen and most of it is being answered, the gateway waits up to 1.3 s before it refuses any, since groups are slower until their caches are warm.

While a group is overloaded, a service there is *backlogged* if calls wait over 50 ms for it. A client's call is then refused as `overloaded` if:

- it is for a backlogged service;
- its handler calls a backlogged service, or any service of that group while the stream to it is over 1 s behind; or
- its handler calls a service that, for the last 250 ms, has passed every call on to a backlogged one, directly or by a chain of up to four calls.

In the last two cases the handler is undone. Turns are fair, by tenant and then by service, so only services that ask for more than their share are backlogged. Refusals stop as soon as the waits are short, and the group is no longer overloaded after a second in which less than one call in nine was refused.

When an overload begins, calls that were let in before and have not begun are judged again. Groups return those that wait long in mailboxes, and the gateway refuses those that it would hold for over 400 ms.

If all calls of some method keep leading to backlogged services, the gateway caps how many of them are open, and refuses the rest without sending them. As soon as one of a service's
calls leads elsewhere, the cap no longer applies to that service. Each of its calls is then sent, and judged by what its handler calls.

Two kinds of call are let in all the same, since their sessions would otherwise stand still: a resend that is [marked](../docs/http.md#a-call) as in doubt, as the Go and TypeScript clients do, or whose call has lately timed out at this gateway; and a call for which a later one of its session already waits. But once such a call would wait for over 400 ms, its token's subject
has only one of them let in at a time, until 10 s after that wait. The rest are judged as new calls. So a client gains little by marking all of its calls.
A call that is only out of order is still not refused. It waits at the gateway, outside its service's queue, until its turn has come and that queue is under 100 ms long. If its handler is then undone, it is tried again for 5 s.
That holds for up to 1,024 numbers below an accepted call. The resend of a call that timed out waits for room too. Such calls take turns with other subjects' new ones.

## How a backlog gets to the gateways

These steps act on any backlog, whether or not its group counts as overloaded.

1. A service whose mailbox has a wait of over 50 ms, or holds half of its share, says so in each outcome.
2. Its callers' groups then refuse a call in the caller's handler, with `ErrNoRoom`, if the mailbox is that full, or if the call
   would wait for over 10 s or for half of the time to its [deadline](../docs/writing-a-service.md). Each call with a deadline that they send
   raises their estimate of that wait. So a flood of calls with deadlines is sent only as fast as it is served.
3. A service with more than its share of calls that wait long stops beginning its clients' calls. So does one whose own outcomes wait long.
4. Each answer tells the gateway how long a client's call would wait. The gateway keeps that wait short by holding further calls itself.
   Short is 100 ms, or up to 400 ms in a group that takes that long over every call.
   It [refuses](../docs/http.md#overload), as `overloaded`, what would not begin in time. If the group was sent over 2 s of work before the gateway knew, it returns the excess unrun.

`meridian top`, `meridian status GROUP` and the console show who holds what, and who is being refused. Once calls wait for 5 s,
`status` calls the group [degraded](../docs/operating.md#see) and names the service.

## When an accepted call is rejected

An overloaded group never stops reading its streams, because two groups could then wait for each other. So calls that are on their way are taken,
also beyond a service's share. When 192 MiB wait in the group, a call to a service that is over its share waits on the disk, and keeps its place in the order. Only if
the disks are so full that no service may grow is it *shed*: it is then rejected in its turn, with no effect.

Outcomes are never dropped. While those 192 MiB wait, one of over 128 bytes goes to the disk if its caller has twice its share. To keep them from piling up, a service can't give a caller a reply of over 4 KiB:

- for a second after one of its outcomes for that caller has gone to the disk;
- while 64 MiB wait on the stream to the caller's group;
- while that caller is in the same group, and has its share of outcomes waiting.

No call is rejected for that. It is undone and [postponed](bugs/L250-calls-rejected-for-their-replies-room.md) until there is room, with its caller's later calls, and the callee goes on with its other work.
A timer or an outcome that would give such a reply is tried again, and a client's call is told `busy`.

Every checkpoint holds all that waits in mailboxes. So on [disks that are nearly full](../docs/runbook.md#full-disks) the 256 MiB for waiting messages shrink, to an eighth of the reserve plus a
quarter of the disk space that services may still take. Calls then go to the disk, or are shed, that much sooner. The streams toward other groups share a limit of the same size.
A group stops reading its streams only when it has used half of its reserve, since it would otherwise run out of disk.

## Calls to a group that is down

Unanswered calls to a group that is down are counted apart from other records, so they can't keep their callers from calling healthy groups. A group's records may then take twice as much memory. That holds [after their caller has moved](bugs/S261-stranded-calls-after-a-move.md) too.
A group that comes back gets all that the others have held for it, as fast as it can log that. So once it has acknowledged nothing for 250 ms, they divide 160 MiB between them.
That is at most 32 MiB of calls for each, and 3.4 MiB in a grid of 48. Further calls get `ErrNoRoom` in their handlers. In the first second they may accept more than that. When the group is back, it keeps that excess on its disk.
