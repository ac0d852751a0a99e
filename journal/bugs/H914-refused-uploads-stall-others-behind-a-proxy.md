# H914: behind a proxy that speaks HTTP/2, uploads with an expired token held up other tenants' calls

**Found by** a model that tested proxies and had written none of the code.

**How it showed.** One client that uploaded 1 MB a second with an expired token raised another tenant's calls from 3 ms to 1 s.

**The cause.** A proxy puts all its clients on one connection. Bytes that no handler reads count as pings do, and the whole connection is then read at 1 MiB a second. Only bodies that were refused for a token's limits were read and dropped.

**The fix.** On a connection of HTTP/2 that has shown a valid token, the body of every request that is not let in is read and dropped, and so is that of every refused call.

**The cost.** Such a refusal comes only once its body has arrived. The gateway may read up to 29 MiB for it, within the request's deadline and the bound on refused requests.

**What is left.** Refused requests' headers still count, so some thousands of them a second would slow a proxy's connection.

**The test.** `TestARefusedUploadHoldsUpNoOtherRequestOnItsConnection`, in `internal/gateway`.
