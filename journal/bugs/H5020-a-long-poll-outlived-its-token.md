# H5020: a long poll over plain HTTP outlived its token

**Found by** a model that tested tokens on real processes, and had written none of the code.

**How it showed.** Three polls got a reply that was made 20 s after their tokens were revoked, had expired, or had lost their key. A poll may wait 70 minutes.

**The cause.** The API, pipelines and subscriptions bound their contexts to the token. `/v1/call` and `/v1/query` did not.

**The fix.** Both do, once the request is 2 s old. A call then ends as `timeout`, with its outcome unknown, and a query as `unavailable`. Binding at once would have left some quick calls in doubt at each expiry of a user's token. It costs a timer for each request, which was not measured.

**The test** is `TestExpiryEndsPlainCallsAndQueries` in `gateway`.
