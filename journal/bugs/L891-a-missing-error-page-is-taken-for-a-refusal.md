# L891: a proxy's missing error page was taken to mean that nothing was changed

**Found by** a model that read the client and had written none of it. It was shown with a mock of such a proxy, and not with a real one.

**The cause.** The Go client took any status from 300 to 498 for a proxy's refusal, and then tried the next gateway. But a proxy that has passed a request on and lost the gateway may redirect to an error page, or answer 404 or 405 if it can't serve one.

**The fix.** Once a request has succeeded at an address, those statuses leave a request in doubt.

**The cost.** A proxy that passes only some procedures gives `UNAVAILABLE` for the others, so a command waits for its timeout.

**What is left.** A client's first request at an address can't tell this from a wrong address, and is still told that it was refused.

**The test.** `TestAProxysMissingErrorPageDoesNotMeanThatNothingWasChanged`, in `client`.
