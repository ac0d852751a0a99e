# P4313: at a full quota of bytes, instances with a pending migration couldn't be read

**Found by** a model that tested tenants on real processes, and had written none of the code.

**How it showed.** A migration added 8 bytes. Later the tenant filled its quota, and 36 of 40 instances rejected queries, reads and rewrites.

**The cause.** The migration ran in the client's transaction, so its bytes counted as new work.

**The fix.** It is a handler of its own, and has the grace of accepted work, as a timer has. To exempt it was rejected: a tenant could then store megabytes in each instance beyond its quota.

**What is left.** Once that grace is used up too, an instance whose migration adds bytes rejects its calls until the tenant frees some.

**The tests.** `TestAnInstancesMigrationHasTheGraceOfAcceptedWork` in `host`.
