# L810: in a browser, the TypeScript client reported a refusal for a call that had run

**Found by** a model that tested clients and had written none of the code.

**How it showed.** A connection broke after `add 1000` had gone out. The client threw `rate_limited`, as a refusal, and the counter was at 1000.

**The cause.** The browser had [sent the request again](L809-one-fetch-from-a-page-runs-twice.md), and `fetch` showed only the second answer. The client took one `fetch` for one request.

**The fix.** Outside Node, a refusal that the first request need not have met leaves the call in doubt, and its identity fixed. After `overloaded` or `rate_limited` the client withdraws the call.
That gets the call's outcome if it has run, and otherwise a reject, which proves the refusal. A refused number is never given to another call there.
A call that needs a new stamp or era keeps its session and number, so that only one of the two can run. A call that has run is not told `unknown_address` since [L819](L819-a-resend-after-close-is-told-unknown-address.md).

**The cost.** In a browser such a refusal takes one more request, which needs its own turn under the token's rate. A token that has ended, or a group that is down for the whole timeout, gives `outcome_unknown` where it gave `refusal`.

**A service that is opened again.** A first request that the network delayed until after the second had been told `unknown_address` could still run, if the service was opened in between.
So that code now leaves a call in doubt too, and the next call to the service ends the doubt first. An address that was never there is still a refusal, since the question for an era comes before the call.
The cost is that each client's first call after a `close` may have the kind `outcome_unknown`, with the same code.

**The tests.** `TestTheTypeScriptClientAgainstAModel/faults_in_browser` and `TestATypeScriptCallIsInDoubtIfItsServiceIsClosedMeanwhile`, in `client`.
