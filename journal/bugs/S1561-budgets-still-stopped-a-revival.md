# S1561: budgets for modules still stopped a revival

**Who found it.** Models that read [S1143's fix](S1143-a-budget-for-modules-stopped-a-revival.md).

**How it showed.** In tests of the registry. If no group had room for a lost service's module, `revive` was refused. So was its move away from an heir whose disks were full.
A registry with full disks, or with 32 GiB of modules in use, refused a backup's code that it had forgotten. The group was retired by then, so all backups waited.

**Cause.** Only the upgrade to the backup's code was spared, and only by the heir's budget.

**Fix.** One rule: no quota or budget refuses a revival of what the grid had. Placing a service, moving it on and giving it its code all pass the groups' budgets. Placing still prefers a group with room.
The registry stores a backup's code beyond its own limit, and may use half of its disks' reserve for it.

**What still refuses.** Limits that protect a machine: disks that have used half of their reserve, and a group's 4,000 modules and 131,072 services. Each refusal says what to free or add.

**What it costs.** An heir may stay over its budget, and its modules then take turns. Repeating an upgrade there may take a higher budget, or a `rebalance`. The API has two more fields, which only an operator's token can use.

**Tests.** `TestNoBudgetKeepsARevivedServiceFromAGroup` and `TestAFullRegistryTakesTheCodeOfABackup`, in `registry`.
