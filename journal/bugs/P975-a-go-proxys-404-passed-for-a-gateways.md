# P975: the 404 of a proxy that is written in Go passed for a gateway's

**Found by** a model that tested the clients and had written none of the code.

**The cause.** The client took the words "404 page not found" for a gateway's answer to a procedure that it lacks.

**The fix.** It is a `ProxyError` if it lacks `Meridian-Formats`, and either that address has been sending this header, or every build has the procedure.

**The cost.** None is known. Otherwise it still can't be told from the answer of a gateway of format 25.

**The test.** `TestTheNotFoundOfAProxyInGoIsNotAGateways`, in `client`.
