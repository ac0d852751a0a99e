# H4205: a secret that a server quoted was written to the gateway's log

The server sent a body after `HEAD`, on a connection that it kept.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** Go's transport logs what comes on an idle connection.

**The fix.** The sender keeps its own connections, and closes one on which anything comes unasked ([the reasons](../one-attempt-one-request.md)). Such bytes could also come just as the next request is sent, so only requests with the same secrets share a connection.

**The tests.** `web`: `TestWhatAServerSendsUnaskedGoesNowhere` and `TestARequestWithoutASecretGetsNoConnectionThatHasCarriedOne`.
