# S1022: a tenant's quota of CPU stopped a revival, and with it all backups

**How it showed.** A timer kept a tenant at its quota. Each `revive` of its other service was refused.

**The cause.** A revival's steps are clients' calls. [S820's fix](S820-a-quota-stopped-a-revival.md) spared them only the quotas of bytes and modules.

**The fix** ([`host/quota.go`](../../internal/statemachine/host/quota.go)) admits an operator's calls to a service that is being revived. **It costs** nothing: they still take their tenant's turns.

**The test.** `TestAQuotaOfCPUDoesNotRefuseARevivalsSteps`, in `host`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
