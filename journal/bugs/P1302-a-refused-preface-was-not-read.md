# P1302: a first request to a server of HTTP/1 could fail

**Found by** `TestOneGatewaysRefusalOfATokenIsNotFinal`, in `client`, which failed now and then with a reset connection.

**The cause.** Without TLS the Go client tries HTTP/2 first. Such a server answers and hangs up. If a write failed before that answer was read, the client didn't try HTTP/1.

**The fix** ([`client/proxy.go`](../../client/proxy.go)). A write that fails waits for the first read, for up to a second.
