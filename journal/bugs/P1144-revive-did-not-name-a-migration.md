# P1144: `revive` undid a migration, and didn't name its service

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** After the backup, a service ran a migration of the module that it had already. `revive` took its data back, and listed no upgrade to repeat.

**The cause.** The command compared only the modules.

**The fix.** A manifest has the version of the registry's table at which its backup began, and `revive` names each service whose last upgrade is later.
A backup of a3ed2929 has no version. For that it lists separately all services that have ever been upgraded and keep their modules.

Comparing the lists of migrations was rejected: a3ed2929 kept none, and a revival empties the registry's.

**What it costs.** It also names an upgrade that changed nothing, or that came between the backup's beginning and its cut. Repeating one of those runs nothing twice.

**The test.** `TestARevivalNamesAnUpgradeThatHasKeptTheModule` in `e2e`.
