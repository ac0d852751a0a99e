# S806: each refusal made the TypeScript client abandon a reply at the service

**Found by** a model that tested clients and had written none of the code.

**How it showed.** Ten clients that read replies of 1 MB, and were sometimes `rate_limited`, left an idle service `busy`.

**The cause.** The client began a new session after every failure. The last reply's acknowledgement was in the refused request, and plain HTTP had no other way to send one.

**The fix.** In Node a refused number goes to the next call. That would be [unsafe in a browser](L810-a-browser-is-told-refusal-for-a-call-that-ran.md), where the withdrawal uses the number up and carries the acknowledgement.
Plain HTTP has an acknowledgement alone. The client sends one for a reply of 16 KiB or more when it leaves the session, or has been idle for 250 ms.

**The cost.** That request counts toward the token's rate, and keeps a Node program alive until it has ended, for 5 s at most.

**The tests.** `TestTheTypeScriptClientAgainstAModel/acknowledgements`, in `client`, and `TestAnAcknowledgementAloneRunsNothing`, in `internal/gateway`.
