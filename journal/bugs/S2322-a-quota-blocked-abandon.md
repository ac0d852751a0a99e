# S2322: a tenant's quota of CPU blocked `meridian abandon`

**Found by** a model that tested deferred replies and had written none of the code.

**How it showed.** A tenant was over its quota, and neither it nor an operator could end its forgotten replies. The two commands left 64 records in the audit trail.

**The cause.** The order travels as a client's call, and the quota refused it like one that runs a handler. The command then sent it again, and each request wrote a record under a key of its own.

**The fix.** It counts among the calls that run no handler, which are let in and pass those that wait for the quota. Its work is still charged.
The record's key comes from the request's, so resends share one. That key also has the ten minutes in which it falls, or a client could keep one key and abandon for ever with no record.

**The tests.** `TestRepliesAreAbandonedThoughTheirTenantIsOverItsQuota` and `TestForgottenRepliesEndByTheirOwnerOrTheirClient`.
