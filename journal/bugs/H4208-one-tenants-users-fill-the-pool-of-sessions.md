# H4208: one tenant's users shut another tenant's HTTP calls out

**Found by** a model that tested tenants and their limits on real processes, and had written none of the code.

**How it showed.** 270,000 users made one call each. Then another tenant's idle service answered `busy`, after 116,510 calls.

**The cause.** They had filled the gateway's pool of lent sessions, which then dropped each session that came back. So every call made a new one at its service. The owed acknowledgements had the same bound.

**The fix.** Both are a `tenantPool`. When that is full, the tenant that has most loses some.

**Tested by** `TestOneTenantsUsersLeaveAnotherItsLentSessions` and `TestOneTenantsUsersLeaveAnotherItsAcknowledgements` in `gateway`.
