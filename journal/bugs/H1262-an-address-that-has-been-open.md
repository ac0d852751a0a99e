# H1262: a service that has been opened can be told from an unused address

**Found by** the developer who fixed [K56](K56-a-private-address-is-told-from-an-unused-one.md), as what is left of it.

**How it shows.** As in K56's table, for a service that is open to some tenants, or has been open.

**The cause.** The stranger's call may be the resend of one that ran while the service was open to it. Only the owner knows, and while that is down `unknown_address` could be a wrong answer.

**Open.** With K56's decoy, the resend of a call that has run would be told `unknown_address`, which is worse.

**An attempt, which was not kept.** A row listed every tenant that it had been open to, and the gateway hid it from the others, with a decoy for each tenant. Only the gateway's half was built, in about 12 lines.
It was held against an unused address in K56's five states of the grid, for a service that is open to another tenant, and for one that was.

| the row | the same code and time |
|---|---|
| has that list | in 10 of 10 |
| is of a service that an earlier release has opened | in 2 of 10: only while nothing is down |

So it would work for new services, if they were never open to all, and while the list is within some bound. It can't for the others, since nobody has kept their former tenants, and the marked test's row is one of those.
It also needs new state in the registry and in every group, and two groups must agree on the list. A list that lacks a tenant tells the resend of a call that has run `unknown_address`. That risk of a wrong answer was judged worse than the leak.

**The test.** `TestAnAddressThatWasOnceOpenIsRefusedJustAsAnUnusedOne` in `router`, which is expected to fail.
