# K55: one tenant's subjects fill an open service

**Found by** a model that read the documents and had written none of the code.

**How it showed.** In the host's tests, a tenant called an open service as many subjects, and then another tenant's first call was refused.

**The cause.** A service keeps some room for the sessions and outcomes of subjects that hold little. A tenant can make subjects at will.

**The fix.** A session's record has a hash of its tenant. The subjects of a tenant that holds an eighth or more get only half of that room.
Putting the tenant in the session's id was rejected: a resend across the rollout would have had another session, and run twice.

**What it costs.** Up to 5 bytes for each session. Where one tenant has all the callers, its lesser subjects have half the further room that they had.

**The test.** `TestATenantsManySubjectsLeaveRoomInAServiceForAnotherTenant` in `host`.

## Its services took the group's memory

**How it showed.** A tenant's 2,000 services filled the memory for waiting calls. Of another tenant's 20 calls, 19 were refused.

**The cause.** What a service may have, whatever the others hold, was an equal part among all services.

**The fix.** That part is no less than if the tenants had equal parts, for waiting calls and for records (`admission.Pool.For`). Capping the large tenant was rejected: its quiet services would be refused for its busy ones.

**What it costs.** With several tenants, a pool can reach its limit of three times its size without services being added one by one.

**What is left.** On full disks the parts go by service, as before. The log takes calls in order of arrival.

**The test.** `TestATenantsManyServicesLeaveAnotherItsPartOfTheMemory` in `host`.
