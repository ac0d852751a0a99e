# L1120: behind a proxy that retries, a call from Node got another call's reply

**Found by** a model that tested clients and had written none of the code, on real processes.


**How it showed.** A gateway was killed after it had taken a call. The proxy sent the request to the next, which refused it for its token's limit. The client reported that refusal, and gave the number to its next call. That one got the first one's reply, and never ran.

**The cause.** [L810's fix](L810-a-browser-is-told-refusal-for-a-call-that-ran.md) allowed for unseen resends everywhere but in Node. A client can't know what is between it and a gateway.

**The fix.** The exception is gone.

**What it costs.** In Node too, `overloaded` and `rate_limited` now take one more request. A token that is refused, or a group that is down for the whole timeout, gives the kind `outcome_unknown` where it gave `refusal`. The codes are the same.

**The test.** `TestTheTypeScriptClientAgainstAModel/faults_in_browser`, in `client`, no longer hides from the client that it runs in Node.
