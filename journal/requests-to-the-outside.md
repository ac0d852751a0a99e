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
It has since been [replaced](one-attempt-one-request.md).

## Figures

`BenchmarkRequests`, on four cores of a busy machine, which the client, the server, the gateway and three groups of three all shared. A request's wait is that of a call which replies with the response, so two calls' wait is its least.
Every answer was right, and the server saw no request twice.

| | a call: p50, p99 | a request: p50, p99 |
|---|---|---|
| 10,000 a second, three runs | 4.1, 19 ms; 5.0, 14 ms; 6.3, 274 ms | 9.3, 41 ms; 11.2, 27 ms; 13.9, 440 ms |
| 2,000 a second, `AtMostOnce` | 2.4, 11 ms | 6.4, 28 ms |
| 2,000 a second, while the ten busiest move five times | 2.8, 11 ms | 5.4, 18 ms, and at most 29 ms |

At 10,000 a second a request took 2.2 times a call's wait, and the target was 2. The rest is the exchange with the server, on cores that were nearly full: 240 µs of CPU in the grid for each request, 97 of them in the gateway.
An ordinary call costs the host what it did, as far as a busy machine can tell: 4.0 to 5.0 µs in `BenchmarkCalmCall`, and 4.3 to 5.2 before.

**On a quiet machine of 32 cores, with groups of 7,** 10,000 a second had a median of 6.6 to 8.0 ms, which was 2.04 to 2.06 times a call's in nine runs. The p99 was 10.3 to 12.5 ms, or 1.8 to 1.9 times a call's.
So the median misses by about 0.2 ms. A request is two entries and an exchange with its server, so it can hardly be under two calls.

The guess was that responses wait out the router's pause between frames. Ending that with a batch's last response gave 2.08, 2.04 and 2.03 against 2.06, 2.05 and 2.06, and was taken out (`experiment/end-the-pause-for-responses`).

**A killed leader.** In one run the longest request took 712 ms, and the longest call 93. A response that had gone to the old leader waited for the gateway's next word, so the gateway now repeats it as soon as it hears of a new one.
In three runs after that, the longest took 151 ms, 2.3 s and 3.2 s. Those two are as long as an offer takes that the old leader had not sent: it waits for two reviews. That is what stands in the way.
A group knows when it has had an election, so it could then ask the gateways which requests they hold.

**A backlog drained in bursts,** until the end of a request made a declined one due: see [S2700](bugs/S2700-declined-requests-drained-slowly.md).

## Wrong guesses

- That a gateway's signs of life are too small to count. Like small outcomes they always had room, but there is no end to them: 50 rounds for 1,000 requests put 3.9 MB into a pool of 1 MiB. Now they are dropped when the mailbox is full.
- That failed outcomes are bounded as calls' are. A callee is told to send no more large replies, and a server can't be. Such responses now stay with their gateway.
- That a tenant's share of the gateway is enough. Its host that hung took all of that, and its other hosts were declined. Each allowed host now has a reserve.
