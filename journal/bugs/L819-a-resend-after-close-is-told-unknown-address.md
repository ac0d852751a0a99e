# L819: after `close`, the resend of a call that had run was told `unknown_address`

**Found by** a model that checked clients against the promises and had written none of the code.

**The cause.** The router judged a call by the service's audience alone, and never let a stranger's reach the group, which has the sessions.

**The options.**

- *Remember for 5 minutes who has lost access.* A gateway that has restarted, or has never seen the service, doesn't know.
- *Send strangers' calls as withdrawals.* They would share the service's queue, so closing a service would no longer shed a tenant that floods it.
- *Ask the owner.* This was chosen. It takes no entry and no place in the queue.

**The fix.** The router asks the owner what has become of a stranger's call that has an identity, with one question at a time for each service. One that has run is sent, and
gets its outcome. One that waits in the mailbox is asked about again. Only one that the service doesn't know, and would not let in, is `unknown_address`.

**The cost.** Such a refusal takes one more round trip, and the leader reads the service's waiting calls to answer. While the service's group is down, a stranger's call waits and is then `unavailable`,
which shows that the address is in use. To say `unknown_address` then would tell a browser that a call which may have run has not.

**The tests.** `TestAStrangersCallIsSentOnlyIfItHasRun` and `TestACallThatMayWaitInAClosedServiceIsNotToldThatThereIsNone`, in `internal/gateway/router`.
