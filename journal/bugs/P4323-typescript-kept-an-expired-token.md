# P4323: the TypeScript client didn't renew a token that had expired while its gateway was away

The call failed as `unauthenticated` after 4 s of its 30.

**Found by** a model that tested the clients and had written none of the code.

**The cause.** The client gives up on a fresh token that is refused. A token stayed fresh until a gateway accepted it, however long that took.

**The fix.** A token is fresh for half a second. So over a link that is slower than that, a bad token is renewed until the call's timeout.

**The tests.** `client`: `TestATypeScriptCallRenewsATokenThatHasExpiredInAnOutage`.
