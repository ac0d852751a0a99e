# Queries and events take turns as calls do

Calls share a group by tenant, service and instance. Queries took turns only by service, and a gateway encoded events in order of arrival. Trials showed each failing a quiet neighbour: [H4207](bugs/H4207-one-tenants-queries-crowd-out-others.md), [P4309](bugs/P4309-one-instances-queries-crowd-out-its-neighbours.md) and [H4210](bugs/H4210-one-tenants-events-fill-a-gateway.md).

`admission.Turns` is a queue in which holders take turns. Each of a replica's lines has one of queries, by instance. A gateway has one of pages, by tenant.

At first a replica's tenants took turns in that way too, a line each. That was a wrong guess, since lines differ a thousandfold in cost ([H5420](bugs/H5420-short-queries-waited-for-long-ones.md)). Now they are in an `admission.TimeShares`, where the one that has used least time goes next. The figures below are from before that.

| the quiet neighbour's | before | after |
|---|---|---|
| median query, beside another tenant's class | 274 to 411 ms | 18 ms |
| median query, beside a busy instance | 265 ms | 11 ms |
| slowest event, beside 3,000 listeners | 4.9 to 7.2 s | 79 ms |

Each later figure is of one run on four cores of a busy machine. With two other trials on the same cores, the first trial failed: it got in only one query, which took 1 s. The cost to an ordinary query, a few small allocations, was not measured.

## Rejected by reasoning, and not built

- **A line for each instance.** Each would open a view of its own, where a partition's queries now share one. And instances would outvote their tenant's plain services.
- **A rest for the whole tenant.** One service with long queries would get its tenant's other queries refused.
- **Rests for instances alone.** Many instances could then take the whole lane, where a partition had about a quarter. So a partition rests when two rests overlap.
- **Never refusing a topic's reads for the quota** ([S4111](bugs/S4111-listeners-hear-nothing-at-a-quota.md)). Listeners that replay a topic could then run up any debt, and have all calls refused. They have a reserve instead.
- **Sending bodies with many lines as `base64`.** Browsers that listen for text would miss them.
