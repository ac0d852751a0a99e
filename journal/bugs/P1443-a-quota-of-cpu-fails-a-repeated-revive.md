# P1443: a tenant's quota of CPU makes `revive` fail

**Who found it.** A model that tested backups and had written none of the code.

**How it showed.** One of a tenant's two revived services was resumed, and kept the tenant at its quota. `revive --resume` then exited with 1, and so did a repeated `revive --yes`. By reading, the other services are still loaded and resumed, but the backup's mark is not released.

**Cause.** The command sends its step to every revived service. `withinCPU` spares an operator's call only while the service awaits its backup or its resumption.

**Fix.** An operator's steps of a revival are admitted in every phase. They run no handler.

**The same mistake.** A service that was being revived still waited until its tenant had paid its debt of CPU, and its pages added to that debt. Now it neither waits nor is charged for them.

**The rest.** The repeated step of a service that runs again, or awaits its import, took its turn behind the tenant's accepted work, which can outlast `--timeout`. The command now first inspects the service, which takes no turn, and sends it no step that it doesn't need. That costs one read for each step.

**Tests.** `TestAQuotaOfCPURefusesNoRepeatedStepOfARevival` and `TestARevivalDoesNotWaitForItsTenantsDebtOfCPU`, in `host`. `TestARevivalIsRepeatedThoughAResumedServiceWaitsForItsQuota`, in `e2e`.
