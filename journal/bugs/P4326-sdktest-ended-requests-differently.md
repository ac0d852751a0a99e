# P4326: `sdktest` and a grid ended the same request differently

Tests passed for requests that a grid rejects, and for responses that it doesn't give.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** `sdktest` had its own copy of a gateway's checks, and looked only at a response's body.

**The fix.** Both use package `webrules` for a request and for its secrets. `sdktest` also heeds `HEAD`, `Content-Length`, the size of the headers, and an abort after a flush.

**The tests.** `sdktest`: `TestARequestEndsAsOnAGrid`.
