# P812: at a quota of CPU, a session's calls waited up to 9 s to be refused

**Found by** a model that tested clients and had written none of the code.

**How it showed.** One Go session called steadily beyond its tenant's quota. It ended no call for 5 s at a time, while its group was idle.

**The cause.** The group refused one number, and let the next in a moment later. It held that for a number which the client could not send until the held call had ended.
A refusal for a backlog left a hole in the router for just this reason. One for the quota had its own path, and left none.

**The fix.** Both end in `endRefused`, which leaves the hole and ends the calls behind it. Those that are on their way get their own refusal, or `timeout` as soon as the group says that it holds them.

**The cost.** A call that the group holds behind a refused number is told `timeout`, and its client has to resend it.

**The test.** `TestNoCallWaitsForANumberThatWasRefusedForTheQuota`, in `internal/gateway/router`.
