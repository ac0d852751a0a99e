# S4124: text that is not UTF-8 hung a command for a minute

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** `token create` with a name in Latin-1, or `secret set` with a file in UTF-16, waited for 60 s, and then said that the request may have taken effect.

**The cause.** The Go client takes every error that is not a gateway's for an unknown outcome, and the commands resend those. That included a request that it could not encode.

**The fix.** Such a request is refused as `INVALID_ARGUMENT`, since it was never sent.

**The test** is `TestARequestThatCannotBeEncodedIsNotInDoubt` in `client`.
