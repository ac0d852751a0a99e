# H2211: a service that had been closed still gave its era to another tenant

**Found by** a model that tested eras and had written none of the code, on real processes.

**How it showed.** After `meridian close`, a tenant to which the service had been open sent `Meridian-Call: era`. It got a 200 with the service's present era, for as long as it was tried (68 s), and the manual promises `unknown_address`.
An era shows that the service exists, and whether it has been revived. No call ran.

**The cause.** A gateway learns of a `close` when the service's group turns a call away. A question is answered by the gateway, from the last row that it has, so no group ever did.

**The fix** ([`router/access.go`](../../internal/gateway/router/access.go)). Another tenant's question waits for a lookup that began after it, as a stranger's call does. If the lookup gets no answer, the last row holds, so an outage refuses nothing.

**What it costs.** One lookup more for such a question, and none for the service's own tenant or an operator. It was not timed.

**The other option** was to answer at once, and to look the row up afterwards. That gives one answer too many at each gateway, however long ago the service was closed.

**The test.** `TestAQuestionForAServiceThatHasBeenClosedFindsNoAddress`.
