# Requests to the outside

**The problem.** A service could not charge a card or send a webhook. A shop that was built on 4810e2f4 needed a worker outside the grid and an outbox of 60 lines, and eight crashes of that worker made 205 requests for 200 orders.

## Where a request is kept

| option | what it takes |
|---|---|
| a table of its own, beside the calls | a second copy of all that looks at unanswered calls: memory, instances' shares, `Destroy`, tickets that a call serves, `inspect`, exports, revivals and foreign backups |
| **a call to the service 0**, whose row shows it as a neighbour, and two records beside it | four exceptions: no inquiry, no `KindNoRoom` and no notice go to it, and its messages need no known sender |

The request and its progress are two records. With one, a move's mirror would send a body of 1 MiB again with each word from the gateway.

## How the response comes back

| option | verdict |
|---|---|
| as a client's call to a method such as `$response` | It would be routed and resent for free. But it would need a session, a saved outcome and an era, and overloads and quotas refuse clients' calls first, while this is accepted work |
| **as an outcome, from the moment that any former owner logs it** | Mailboxes, overflows, held copies and forwarding all take it as it is. The gateway needs no route: it answers whoever made the offer |

## Who may send

| option | commits | a gateway dies |
|---|---|---|
| gateways register in each group's log, and the state machine assigns | 2 | An idle grid pays for the registrations, and a gateway must remember what it has sent for as long as a frame may be late |
| every request is claimed through the log | 3 | One rule, and no false doubt after a lost offer |
| **the leader picks a gateway, and only `AtMostOnce` is claimed** | 2, or 3 | A lost offer makes a later "nothing was sent" a doubt |

The choice rests on one rule in the leader: it sends only the offers of its own term's entries, once. Answers to clients may be repeated, and an offer must not, or one gateway could say "refused" while another sends.

Silence is counted in reviews, which pass through the mailbox. By the clock, a group that was down for a minute would give up all its requests in its first entry, and so would a service with a backlog.

## The rules, and secrets

The groups don't know the allowed hosts. That would make a refusal exact and immediate, but the gateway must check again anyway, for the address and the secret. So gateways ask the registry, only for tenants that have requests.
A refusal waits for an answer that is newer than the request, so `allow` needs no wait. `deny` waits a second.

A secret is sealed with the token key before it reaches the registry. A key of its own would outlast `token end-all`, but it would be one more file to provision and to lose, and whoever has had the token key has had the gateway.

A group's word on whose request it offers is checked against the service's row, once for each service and group. The first draft believed it, and so one stolen key could have used any tenant's secrets.

## Go's transport

It sends a request again by itself if a connection that was used before breaks, and the request has an `Idempotency-Key` or is a GET. Leaving out `GetBody` stops that only if there is a body.
So a request that is `AtMostOnce` gets a connection of its own, which also spares it the doubt of a server that has just closed an idle one. HTTP/2 is off, so that a request which floods shares its connection with none.
