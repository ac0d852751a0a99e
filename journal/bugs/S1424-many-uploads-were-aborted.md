# S1424: the TypeScript client aborted many uploads that shared a slow link

**The cause.** [S1122's fix](S1122-slow-transfers-were-aborted.md) gave each body 16 KB a second by itself. A hundred of them had 5 each.

**The fix.** The time goes by all the bodies that the client has open. That alone failed: a hundred new connections for `/healthz` took too long on that link. So they now share one request, which has up to 8 s more.

**What it costs.** Several large calls at once leave a paused gateway after up to 12 s, and not 3.

**The test.** `manyBodies` of `TestTheTypeScriptClientAgainstAModel`, in `client`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
