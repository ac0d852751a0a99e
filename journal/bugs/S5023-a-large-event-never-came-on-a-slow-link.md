# S5023: Go listeners on a slow link never got a large event

**Found by** a model that tested subscriptions on slow links on real processes, and had written none of the code.

**How it showed.** Ten events of 60 KB through 20 KB/s had not come after 120 s, in which the link had carried 2.4 MB.

**The cause.** The timer of 25 s ran for a whole event, so bytes that kept coming counted as silence. The client hung up, and began the event again.

**The fix.** The timer runs for each read of the body. All ten came in 30 s, in 602 KB.

**The test** is `TestAnEventMayTakeLongOnASlowLink` in `client`.
