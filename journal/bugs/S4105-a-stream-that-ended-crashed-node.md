# S4105: a subscription whose stream ended crashed its Node program

**Found by** a model that tested subscriptions on real processes, and had written none of the code.

**How it showed.** When a user's token expired, the process exited with `Unhandled 'error' event`. No `catch` helped.

**The cause.** After `end` the client closed the stream by `request.destroy(error)`. The response was whole, so Node had taken its listeners off the socket by the time it emitted that error there.

**The fix.** The client rejects its own promise, and destroys the request with no error. Calls and queries are given up by the same line.

**The test** is `TestATypeScriptSubscriptionOutlastsItsStreamsAndASilentGateway` in `client`.
