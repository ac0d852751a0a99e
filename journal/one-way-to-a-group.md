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
For [listeners](bugs/S4110-listeners-stayed-on-a-cut-off-gateway.md) there were these options:

| close a topic's streams when | |
|---|---|
| the gateway is unready | It is ready while it hears any leader, so this misses one that is cut off from the topic's group and the other gateways. Not built |
| its reads have failed for some seconds | This also closes them at all gateways when the group is down. The clients would give up after their timeout, and a page's `EventSource` at its first refusal, where they used to outlast any outage. Not built |
| a read has failed, and some other gateway doesn't answer | Chosen first, since each gateway that answers has been tried as a relay. But a gateway is silent far more often for being dead or in a restart, and then [any outage of a group ended its listeners](bugs/S5380-a-dead-gateway-made-an-outage-end-listeners.md): 4 of 4 |
| a read has failed, and no other gateway answers | With two gateways this is the same rule. With three it misses two that are cut off together. Not built |
| a read has failed, and neither the registry's leader nor most other gateways answer | Chosen. The registry's leader is on the side of a majority, however few gateways there are. An only gateway never lets go |

**The cost.** A gateway sees only who is silent, so any such rule mistakes some cuts for outages, and some outages for cuts. One that hears the registry keeps its listeners, even if it is cut off from their group and from every gateway that reaches it. And if the group, the registry and half of the other gateways are down together, it lets them go.
To mend the first, the registry would have to say whether it reaches the group: replicas relay only for their own. To mend the second, clients would have to try for ever to resume a stream. Neither is built.
