# S820: a tenant's quota stopped a revival, and with it all backups

**How it showed.** `revive --yes` retired the group, and then failed on a tenant's quota of bytes. No backup could be taken until the quota was raised.

**The cause.** A revival's pages and its return to the backup's code were charged like the tenant's own work.

**The fix.** A service that awaits its backup is not held to the quota of bytes, and an operator's upgrade of a revived service not to that of modules. Such a service takes pages only from an operator, so its owner can neither escape the quota nor spoil the digest.

**What it costs.** The tenant may be over its quota afterwards, as when one has been lowered.

**The tests.** `e2e`: `TestNoQuotaStopsARevival`. `host`: `TestAnOwnersPagesDoNotSpoilARevival`.

**Found by** a model that tested backups and had written none of the code.
