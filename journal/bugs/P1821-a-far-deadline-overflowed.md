# P1821: `CallBy` rejected a call whose deadline was the end of time

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** With the deadline `time.Unix(1<<62, 0)`, a call was rejected at once.

**The cause.** The Go client turned the deadline into milliseconds, which overflowed.

**The fix.** It first cuts the deadline to the years from 1970 to 2200, as a gateway does. That costs nothing.

**The test.** `TestAFarDeadlineDoesNotOverflow`, in `client`.
