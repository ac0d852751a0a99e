# H1263: a tenant can grow the table's history without end

**Found by** a developer, in listing [what a tenant's request can reach](sharing-among-tenants.md).

**How it shows.** A tenant opened and closed one service 20,000 times, and the registry kept 1.7 MB for good. When its disks are full, everybody's deploys are refused.

**The cause.** `where --at-version` answers for any version, so every change of a row is kept.

**Open.** Two fixes were weighed, and neither was built. Keeping only the rows that change the owner would have that command name a wrong module and audience.
A bound on each tenant's rows would refuse its upgrades for good. What is needed is an answer that says "forgotten" for those two fields.

**The test.** `TestATenantCannotGrowTheTablesHistoryWithoutEnd` in `registry`, which is expected to fail.
