# H803: any tenant can erase the audit trail

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** A tenant revoked its own token 100,000 times, in 10 s. No record of anybody else was left.

**The cause.** The trail was one ring for all, by count alone.

**The fix.** It is a `record.Ring`, like the [answers](L808-another-tenant-pushes-out-a-key.md). A tenant's records are further divided by action, so a thief can't bury an export or a deletion
under revocations. Refusing a tenant whose share is full was rejected: one that makes a short token for each visitor would be stopped for doing nothing wrong.

**What it costs.** The trail's numbers can have gaps. Each record takes a second write. A thief can still push out his tenant's exports by exporting tens of thousands of times, which leaves as many records.

**The test.** `TestATenantPushesOutOnlyItsOwnRecordsOfTheKindThatItRepeats` in `registry`.
