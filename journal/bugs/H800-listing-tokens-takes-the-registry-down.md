# H800: one tenant that lists its tokens takes the registry down

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** A tenant kept 1,000 `ListTokens` open at each of three gateways. 24 of another tenant's 25 requests failed, a move never ended, and a revoked token called on for 16 s.

**The cause.** Each request decoded every token of the grid, on the lane that applies the log, in order of arrival. Every resend was answered too, long after its asker had left.

**The fix.** [Requests and questions are shared by tenant](../sharing-among-tenants.md). The registry also has its tokens in memory, since `token create` scans them inside the log, where nothing can be dropped.

**What it costs.** See that page. The tokens take a few MiB in each replica of the registry.

**The test.** `TestOthersGoOnWhileATenantFloodsEachProcedure` in `e2e`, `questions_test.go` in `replica` and `turns_test.go` in `admin`.
