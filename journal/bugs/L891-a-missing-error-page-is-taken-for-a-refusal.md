# L891: a proxy's missing error page was taken to mean that nothing was changed

**Found by** a model that read the client and had written none of it. It was shown with a mock of such a proxy, and not with a real one.

**The cause.** The Go client took any status from 300 to 498 for a proxy's refusal, and then tried the next gateway. But a proxy that has passed a request on and lost the gateway may redirect to an error page, or answer 404 or 405 if it can't serve one.

**The fix.** Once a request has succeeded at an address, those statuses leave a request in doubt.

**The cost.** A proxy that passes only some procedures gives `UNAVAILABLE` for the others, so a command waits for its timeout.

**The first request.** That can't tell this from a wrong address, and was still told that it was refused. With a second gateway it was sent again, so a call with no identity could run twice.
Now only a procedure that reads takes such a status for a wrong address. A program whose first request is a change gets `UNAVAILABLE` there, and its next goes to the next gateway.
That made `backup` wait at a wrong address, which [P5622](P5622-backup-waited-at-a-wrong-address.md) mended. The list of statuses was too short: see [L5625](L5625-an-unreadable-error-page-ran-a-call-twice.md).

**The tests.** `TestAProxysMissingErrorPageDoesNotMeanThatNothingWasChanged` and `TestAFirstChangeThatMeetsAnErrorPageIsInDoubt`, in `client`.
