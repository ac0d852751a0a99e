# A deferred reply has no time limit

## The problem

`Defer` gave a service 2 minutes, and then told its caller "ran, gave no reply". An outage could use up that time ([L18](bugs/L18-deferred-reply-runs-out-in-an-outage.md)).
Each fix took another kind of outage out of the count: pulses for the service's own group, questions after callees, a roll call of all groups, reports of short pauses, and a meter for a leader's idle time.
Two tests showed that this can't end. A sound group with 40 calls a second has the same log as one that is paused for 50 ms at a time, so one of the two must be judged wrongly.
And each excuse made a bug of the opposite kind, in which a forgotten reply never ended ([S400](bugs/S400-a-long-line-keeps-forgotten-replies.md), [S1033](bugs/S1033-a-forgotten-reply-on-a-slow-disk.md)).

## Options

| option | wrong answers | cost |
|---|---|---|
| more excuses | rarer, and never none | a group with one ticket makes two entries a second, and sends a message to every group each second |
| 2 minutes and no excuses, which a prototype did | after any outage of 2 minutes | none |
| **no time limit**, as with the promises of Restate and Temporal | none | a forgotten reply is the author's bug, and someone must end it |

## The rule

A ticket ends by its reply, its own timeout, a delete, or `meridian abandon`. A client's plain ticket also ends when that client has left ([`host/tickets.go`](../internal/statemachine/host/tickets.go)). Four details were not in the first design.

- **An outage must not look like a client that has left.** "Not asked for 10 minutes" by the service's clock ends every ticket in the first entry after a 10-minute loss of a majority. So it takes two checks,
  5 minutes apart, and an outage of any length counts as one. A client that can't reach a running group for 10 minutes does lose its reply, as it would lose its session.
- **A ticket outlasts its client while work for it is held up.** The Go client withdraws a call that its caller has given up after 5 minutes. If the callee's group is down that long, the outcome's handler would get `ErrNoTicket`.
  A handler that ends with `return c.ReplyTo(...)` would then lose its writes, such as a refund. The old rule protected such handlers, so the new one does. A timer counts only while it is overdue, or one that repeats would keep its ticket for ever.
- **Not every withdrawal gives up.** The TypeScript client withdraws a refused call to learn whether an unseen resend has run, and its caller still waits. It now sends the deadline 2 for that, which ends no ticket.
- **A gateway passes a withdrawal on.** It joined a resend to the call that it already had, and kept the first deadline, so the service never heard of it.

Plain tickets now last as long as those with a timeout. So they too keep their session, and stand for their call when its record has gone. That needs two indexes, which are made only when first asked, since most tickets end within milliseconds.

## Abandoning

It is a call to the service that the host carries out, like an import. So it follows a move and runs once, with no new protocol. The request's key names its session, so a resend gets the first count, and ends no further reply.
A command of the registry was the other way. It would have needed its own rules for frozen services.

An overdue reply is a remark in `status`, and no problem of its group. Otherwise one tenant's bug could mark a group as degraded.

## The callers' room

A caller's calls to one callee could already take only half of its share. But the share shrinks as the pool fills. In a test with 37 callers of one callee that never replies, the first was left with no room for any call.
Calls to a group that is down had the same trouble, and count only against further such calls. Now so do those to a callee whose oldest call is over 2 minutes old, which is when the old rule freed them.
Only one such callee counts for each caller. Otherwise a service could fill its share anew for every callee that it can find.

## Old records

No record is rewritten, since that would change its service's digest. An old ticket's deadline is read as 2 minutes after it was opened, by a clock that keeps the offset which the old rule had added up.
An old ticket that had been given time back so looks younger than it is, which is the safe side for `abandon`. The checks of a client are records with a new tag. Questions of the old rule that are still in a stream are dropped.

## What it costs

At its pulses a service with tickets also asked its callees for copies of outcomes, if either had moved. That got an outcome past a group that one of them had left, and that was down. Now such an outcome waits until that group is back or retired, as it always did for a service with no ticket.

The change was not timed. It takes work off a call's path, and adds one field to the record of a callee.
