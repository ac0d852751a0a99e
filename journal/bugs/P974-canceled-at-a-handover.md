# P974: a gateway that handed over answered `CANCELED`

**Found by** a model that checked a record of requests against the promises, and had written none of the code.

**The cause.** It cancels its open requests, and several procedures returned that as it was. The manual promises `UNAVAILABLE`, which clients try again.

**The fix.** The interceptor that all procedures pass turns the one code into the other.

**The cost.** None is known.

**The test.** `TestARequestThatAHandoverInterruptsIsUnavailable`, in `internal/gateway`.
