# P1123: `sdktest` gave a missing key a value, and let a handler survive a broken limit

**Found by** a model that tested clients and had written none of the code, by comparing 248 cases with a grid.


**How it showed.** `Get` of a missing key gave an empty value, where a grid gives nil. A handler that called `recover` after too long a key kept its writes.

**The cause.** `Get` copied with a function that never returns nil. A broken limit was an ordinary panic.

**The fix.** A missing key gives nil. A broken limit is noted apart from its panic, and has a grid's words. It costs nothing.

**The test.** `TestAHandlerThatRecoversFromABrokenLimitStillFails`, in `sdk/sdktest`.
