# L1653: an outage was taken for a wait for a quota

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**How it showed.** A group was paused for 245 s. Then 22 of a tenant's 30 calls were rejected, though its quota would have paid for all in seconds.

**The cause.** [L1530's first fix](L1530-calls-expired-while-they-waited-for-a-quota.md) rejected any call in its last minute, whatever the quota.

**The fix.** That time now follows from the quota: about 4 s at 0.05 cores. After an outage that ends within it, calls over the quota are still rejected, where most would have expired.

**The test.** `TestOldCallsThatAQuotaSoonPaysForRun`, in `host`.
