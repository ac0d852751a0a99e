# L4016: an escaped slash was sent as a slash, if the path also had `|`, `é` or a space

`/users/auth0|42/files/..%2F..%2Fbob` reached the server as a path of another user's.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** If one byte of a path needs escaping, package `url` escapes the decoded path anew.

**The fix.** Only the offending bytes are escaped. Rejecting the URL would have broken services whose paths have such bytes and no escapes.

**The tests.** `webrules`: `TestAPathKeepsItsEscapes`.
