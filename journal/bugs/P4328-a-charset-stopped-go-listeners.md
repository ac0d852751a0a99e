# P4328: the Go client could not listen through a proxy that adds a charset

**Found by** a model that tested the clients behind proxies on real processes, and had written none of the code.

**How it showed.** `meridian listen` ended with `which is no gateway, answered 200 OK`.

**The cause.** The client compared the whole `Content-Type` with `text/event-stream`.

**The fix.** It compares what `mime.ParseMediaType` returns.

**The test** is `TestAStreamMayHaveACharset` in `client`.
