# P3120: a query was told `busy`

After a power cut of a whole grid, amid a class's upgrade, one query of 2,153 ended at its timeout as `busy`. The manual says that a query with no answer in time is `unavailable`.
The Go client sends a query again only after that code, so with a longer timeout it would have given up after its first attempt of 10 s. The kind was true, and no answer was wrong. No release had queries.

**Found by** a model that [checked a record against the promises](../the-last-check-of-format-27.md), and had written none of the code.

**The cause,** as read from the code. An instance that has yet to migrate is first sent a call, and the query was given that call's refusal. A call that has waited behind its service's window until its timeout is `busy`.

**The fix.** Such a query is `unavailable`, with the call's reason.

**The test.** `TestAQueryWhoseOwnCallHasWaitedInVainIsUnavailable`, in `internal/gateway/router`. It covers only the change of code. In the simulation, full disks made that call end as `timeout`, which was already handled.
