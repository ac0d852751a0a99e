# H5301: a revoked token got its deferred replies through the API

No release had this.

**Found by** a model that attacked [P4324's fix](P4324-an-expiry-looked-like-an-outage.md), and had written none of the code.

**How it showed.** A long poll by the API's `Call` got new data 20 s after its token was revoked.

**The cause.** That fix let the API's calls outlive their tokens, as those over plain HTTP did. But that was a bug of its own (H5020).

**The fix.** Both end with their token once they are 2 s old.

**The test** is `TestASlowAPICallEndsWithItsToken` in `gateway`.
