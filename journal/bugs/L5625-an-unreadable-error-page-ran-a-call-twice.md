# L5625: an error page that the proxy could not read made a call run twice

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** nginx passed a call on, lost its gateway, and answered 403, since it could not read its error page. The Go client called that a refusal, and sent the call to its next gateway.

**The cause.** [L891](L891-a-missing-error-page-is-taken-for-a-refusal.md)'s fix listed the statuses that an error page may have: 3xx, 404 and 405.

**The fix.** The list is now of those that speak of the request itself, such as 413 and 429. Any other leaves a change that was sent in doubt.

**What it costs.** A proxy that forbids only some procedures gives `UNAVAILABLE` for those changes, once another request has passed. At 401 and 403 a command still fails once it has tried each endpoint ([S5681](S5681-a-command-gave-up-at-one-proxys-403.md)) and names the proxy, but says that the change may take effect.

**What is left.** A proxy that is set to report a lost gateway as 429, say, can't be told from one that refuses.

**The tests.** `TestAFirstChangeThatMeetsAnErrorPageIsInDoubt`, in `client`, and `TestACommandDoesNotWaitAtAProxyThatForbidsIt`, in `cli`.
