# S1143: an heir's budget for modules stopped a revival, and with it all backups

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** A service had been upgraded after the backup. Its heir had room for its present module, and not for the backup's too. Each `revive` failed.

**The cause.** [S820's fix](S820-a-quota-stopped-a-revival.md) spared a revival only the tenants' quotas.

**The fix.** `revive` says that its upgrade brings the backup's code, and no budget refuses that. If the heir's disks refuse the module, the service goes to another group, as for its data.
That is no longer limited to ten groups, and tries that an upgrade or a move has spoilt now pause in between.

Sparing all upgrades of a revived service was rejected: the budget would never hold for it again.

**What it costs.** The heir may be over its budget until the upgrades are repeated. [S1561](S1561-budgets-still-stopped-a-revival.md) has the other budgets.

**The test.** `TestNoBudgetKeepsARevivedServiceFromItsBackupsCode` in `registry`.
