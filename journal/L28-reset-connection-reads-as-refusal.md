# L28: the Go client reported a change that was made as "nothing was changed"

**How it showed.** An order was carried out, the connection was reset, and `Client.Grid()` returned CANCELED. UNKNOWN was seen too.

**The cause.** Connect gives each way in which a connection can break its own code, and the client passed those on.

**The fix.** An interceptor makes an error UNAVAILABLE unless the gateway sent it, or the caller's own context has ended. So it does with a gateway's CANCELED.

**The test.** `TestAResetConnectionIsNotTakenToMeanThatNothingWasChanged`.

**What it costs.** Nothing.
