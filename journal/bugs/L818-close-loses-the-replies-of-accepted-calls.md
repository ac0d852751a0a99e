# L818: after `close`, calls that had begun never got their replies

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** A service deferred two replies for 20 s, and was closed. It gave both, and neither client got one.

**The cause.** The gateway resends a deferred call after 8 s. The group refused every attempt of a caller that it no longer admitted, and the router then ended the call as in
[L817](L817-cpu-quota-loses-the-replies-of-accepted-calls.md). A client's own resend was taken for a stranger's, even while the call was under way at that gateway.

**The fix.** A group lets in any attempt that its session's record covers, by number and timestamp (`host/closed.go`). Such an attempt can only fetch or acknowledge an outcome.
In the router a resend joins a call that is under way, whoever makes it. [L819](L819-a-resend-after-close-is-told-unknown-address.md) has the other resends.

**The cost.** A former caller can put resends in the service's mailbox until its session is forgotten, 10 minutes after its last call. Entries have a new meaning, in format 26.

**The tests.** `TestAClosedServiceGivesTheOutcomesOfEarlierCallsAndRunsNoNewOne`, in `internal/statemachine/host`, and that of L817.
