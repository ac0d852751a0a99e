# P1126: a large request that went on to the next gateway lost part of its body

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** A proxy refused a `deploy` before it had read it. At the next gateway, a quarter of such requests were 32 KiB short, and failed.

**The cause.** All attempts shared one reader, from which the first was still reading.

**The fix.** Each has its own. It costs one copy of each request of the API.

**The test.** `TestARequestReachesTheNextGatewayWhole`, in `client`.
