# H804: outcomes that awaited a retry escaped the quota of bytes

**How it showed.** A tenant with a quota of 4 MiB fetched 300 documents of 1 MB. Each outcome was refused for the quota, and kept. `usage` said 4.8 MiB, and a backup had 288.

**The cause.** Kept bodies counted only toward the limit of one service.

**The fix** ([`host/quota.go`](../../internal/statemachine/host/quota.go)). A group adds up each tenant's kept bodies. Once those take it beyond its quota and the grace, its services that keep outcomes get `ErrNoRoom` for further calls, and their callees hold large replies back. `usage` and `top` count them.

**Why they are not charged like keys.** Then they would stop the writes of the handlers that end them, and two services of a tenant could wait for each other for good. Bodies that a release had kept would also be credited without ever having been charged.

**What is left.** The sum is a group's own, so each group can keep as much as the quota has left, and the grace. Replies that are on their way can't be refused.

**The test.** `TestOutcomesThatAwaitARetryStayWithinTheTenantsQuota`.

**Found by** a model that tested tenants and had written none of the code, on real processes.
