# H1263: a tenant could grow the table's history without end

**Found by** a developer, in listing [what a tenant's request can reach](../sharing-among-tenants.md).

**How it shows.** A tenant opened and closed one service 20,000 times, and the registry kept 1.7 MB for good. When its disks are full, everybody's deploys are refused.

**The cause.** `where --at-version` answers for any version, so every change of a row was kept.

**The fix** ([`registry/history.go`](../../internal/statemachine/registry/history.go)). Of the rows that change only a service's module or audience, the last 32 are kept.
Its first row, its deletion and each change of its owner stay, so the command answers as before. For an older version the API leaves out the module and the audience, and says `details_forgotten`.

A bound on each tenant's rows was rejected, since it would refuse its upgrades for good.

**What it costs.** Those two fields of old versions, and 32 numbers in the row of a service that has changed so often. Rows that an earlier build wrote are not removed.

**The tests,** in `registry`, are `TestATenantCannotGrowTheTablesHistoryWithoutEnd` and `TestOnlyTheModuleAndAudienceOfOldVersionsAreForgotten`.
