# P917: with the largest `Timeout`, the Go client gave up every call within 250 ms

**Found by** a model that tested clients on faulty networks and had written none of the code.

**The cause.** A call's deadline overflowed.

**The fix.** `Timeout` is cut to half of the largest duration, which is 146 years. That costs nothing.

**The test.** `TestTheLongestTimeoutIsLong`, in `client`.
