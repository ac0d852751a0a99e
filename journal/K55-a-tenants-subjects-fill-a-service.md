# K55: one tenant's subjects fill an open service

**Found by** a model that read the documents and had written none of the code.

**How it showed.** In the host's tests, a tenant called an open service as many subjects, and then another tenant's first call was refused.

**The cause.** A service keeps some room for the sessions and outcomes of subjects that hold little. A tenant can make subjects at will.

**The fix.** A session's record has a hash of its tenant. The subjects of a tenant that holds an eighth or more get only half of that room.
Putting the tenant in the session's id was rejected: a resend across the rollout would have had another session, and run twice.

**What it costs.** Up to 5 bytes for each session. Where one tenant has all the callers, its lesser subjects have half the further room that they had.

**What is left.** A group's memory for waiting calls is still shared by service, and its log in order of arrival. Only quotas bound a tenant's part of those.

**The test.** `TestATenantsManySubjectsLeaveRoomInAServiceForAnotherTenant` in `host`.
