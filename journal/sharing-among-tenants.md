# Sharing the API among tenants

**The problem.** Calls were shared fairly, and requests of the API were charged to nobody. Within its own limits one tenant could stop the registry ([H800](bugs/H800-listing-tokens-takes-the-registry-down.md)),
stall a group ([H801](bugs/H801-a-view-token-stalls-calls.md)), or push others' records out ([L808](bugs/L808-another-tenant-pushes-out-a-key.md)).

**The rule.** A request has an *account*: its tenant, or its subject if it has none. Operators and the grid's own work have the empty one. It is admitted once, at the gateway.
Whatever it can reach from there refuses or evicts the account that holds most, and keeps room for the empty one.

## What was rejected

- **A rate for each procedure,** as `Inspect` had. A question costs from microseconds to tens of milliseconds, by the size of the grid, so no rate is right. A new procedure would have none.
- **Only the gateway's turns.** They bound how many wait, but 16 questions from each gateway can still take all of a lane.
- **Only the replica's queue.** Commands go through the log, where nothing can be dropped or reordered.
- **A turn that lasts as long as its request.** Sixteen slow exports, or deletions on a dead group, would shut their tenant out of everything. So a turn ends after a second.

None of these was measured. The scripts of H800 and H801, and the test below, were run on the design that was chosen.

## What a tenant's request can reach

| where | what | shared how |
|---|---|---|
| gateway | open requests, memory, connections, unread responses | by tenant, as before: `gateway/auth.go` |
| | requests under way, and with them the router's exchanges | 16 for each account: `admin/admission.go` |
| | places to compile, to explain and to tally usage | the account that holds fewest goes first: `admin/turns.go` |
| | two places to decode large requests | **in order of arrival.** Each is bounded by 400,000 values, and waiters by their tenant's memory |
| | notes that wait for the registry | **1,024 for all.** An export or import makes one only just after the registry has answered |
| | lookups of addresses | **in order of arrival,** in batches. Each waiting call counts in its tenant's memory |
| | a service's queue and window, and the verdicts of overload | by service, and by tenant and group: `router/admitter.go` |
| | large calls on their way to a group | **one bound for each group** |
| group | the leader's queue of calls for the log | **one bound for all** |
| | time for handlers | by tenant, then by service: `host/shares.go` |
| | memory for waiting messages and for records | the largest service is refused first, and each tenant has [its part](bugs/K55-a-tenants-subjects-fill-a-service.md#its-services-took-the-groups-memory) |
| | a service's sessions and outcomes | by subject and by tenant |
| | unanswered calls, and the streams to other groups | **by service** |
| | messages that wait for a row or a proof | with the waiting messages, and on the disk beyond that |
| | disk space | **only by a quota of bytes** |
| replica | the machine lane, for questions | accounts take turns and have a quarter of the time; copies and expired questions are dropped: `replica/questions.go` |
| | questions that wait for an entry, answers that wait to be verified, and commands that wait for the log | **16 MiB each, for all.** Only the gateways' turns bound a tenant's part |
| | images for exports | the account that reads most gives one up: `transfer/images.go` |
| | the queue of modules to compile | **in order of arrival,** bounded by the tenant's half of the budget. Waiting there [aborts nothing](bugs/P800-moves-aborted-while-modules-wait.md) |
| registry | pending commands | an `admission.Pool`, and a quarter is kept: `registry/shares.go` |
| | answers for requests and for keys, and the audit trail | `record.Ring` |
| | addresses, tokens, modules in use, a group's budget for modules | a part of what is left, as before |
| | modules that no service uses | the sender that has most loses its oldest: `registry/spare_modules.go` |
| | the history of the table | the last 32 rows of `open`, `close` and `upgrade` for each service ([H1263](bugs/H1263-a-tenant-grows-the-tables-history.md)) |

The rows in bold have no share by tenant yet.

**What it costs.** A tenant's seventeenth request waits for an earlier one. While tenants ask without pause, their answers take four times as long. Operators are not limited.

**The test.** `TestOthersGoOnWhileATenantFloodsEachProcedure` in `e2e` takes the procedures from the API's own description, so a new one is flooded too.
It also floods `/metrics` and plain calls, and fails if a flood's requests are malformed. At first its deploys and deletions were all refused but one, so each now has an address of its own. Its imports and revocations are still refused, after their lookups.
