# P5021: one paused gateway ended subscriptions, though another was well

**Found by** a model that tested subscriptions under faults on real processes, and had written none of the code.

**How it showed.** With a timeout of 5 s, 12 of 12 Go subscriptions and the TypeScript one ended as `unavailable`. The healthy gateway had not been tried.

**The cause.** One attempt took the whole timeout. The Go client also changed gateways at each `end`, and so left the healthy one whenever its token expired.

**The fix.** An attempt gets the timeout divided by one more than the number of gateways, from 1 to 5 s. Both clients stay after an `end`, and go on to the next gateway after a stream that broke.

**The tests** are `TestASilentGatewayLeavesASubscriptionTimeForTheNext` and `TestATypeScriptSubscriptionOutlastsItsStreamsAndASilentGateway` in `client`.
