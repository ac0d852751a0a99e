# One way to a group

Calls go by the router's route and path, which follow moves and go round cut links. Queries, offers and reports each remembered a way of their own, and each stopped where calls went on:
[S4108](bugs/S4108-a-cut-link-stopped-queries-after-a-backup.md), [S4109](bugs/S4109-a-cut-link-stopped-requests.md) and [P4300](bugs/P4300-retiring-a-group-lost-open-requests.md). The simulation's seeds had shown none of them.

| message | its way now | not chosen, and not built |
|---|---|---|
| a query or a round, to the leader | the group's path. Followers keep their own, since calls never go to them | followers could report a cut as open. But only the leader knows when it stops holding answers |
| an offer or a grant | the path of the gateway's last call, or of its last probe that says it has come by the chosen path | take the path of any probe. But a gateway also probes by paths that it only tries, and those may work one way |
| a report | the group that last spoke of the request, which passes it on. If that is retired or down, the service's route | always the route. But a gateway with no calls for a service checks its route only every 10 s, so the offer is the newer word |

A report waits for its lookup, and is not dropped. Reports are 700 ms apart, and a request is offered again after 2 s of silence, so two lost in a row would repeat it.

## When a gateway lets go

Every gateway [fetches the rules of a tenant that makes requests](bugs/P4302-a-gateway-without-rules-rejected-requests.md), and one that stops [finishes or reports them](bugs/P4301-a-restart-lost-open-requests.md).
For [listeners](bugs/S4110-listeners-stayed-on-a-cut-off-gateway.md) there were three options:

| close a topic's streams when | |
|---|---|
| the gateway is unready | It is ready while it hears any leader, so this misses one that is cut off from the topic's group and the other gateways. Not built |
| its reads have failed for some seconds | This also closes them at all gateways when the group is down. The clients would give up after their timeout, and a page's `EventSource` at its first refusal, where they used to outlast any outage. Not built |
| a read has failed, and some other gateway doesn't answer | Chosen. Each gateway that answers has been tried as a relay, so it can't do better |

**The cost.** If a group and a gateway are down together, the other gateways let that group's listeners go, and those end with an error if the group stays down for their timeout.
