# P2553: `sdktest` sent requests that a gateway refuses

Found by a model that compared `sdktest` with a real grid, and had written none of the code. No release had it.

**How it showed.** A unit test passed with a secret over plain http, a header such as `Host` or `Content-Length`, or the method `CONNECT`. A grid rejects each. And a handler saw a secret that its server had quoted.

**The cause.** `sdktest` imports nothing of the grid, and had only some of a gateway's rules.

**The fix.** It has those too. It still doesn't check that a host's name is well formed, since the test has named that host itself.

**The test.** `sdktest`: `TestARequestMeetsAGatewaysRules`.
