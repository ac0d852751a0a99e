# L28: the Go client reported a change that was made as "nothing was changed"

**How it showed.** An order was carried out, the connection was reset, and `Client.Grid()` returned CANCELED. UNKNOWN was seen too.

**The cause.** Connect gives each way in which a connection can break its own code, and the client passed those on.

**The fix.** An interceptor makes an error UNAVAILABLE unless the gateway sent it, or the caller's own context has ended. So it does with a gateway's CANCELED.

**The test.** `TestAResetConnectionIsNotTakenToMeanThatNothingWasChanged`.

**What it costs.** Nothing.

**Attacked.** It held. A connection was closed, and reset, after each of the first 500 bytes that a gateway sends. All 1,000 requests ended with their answer or with UNAVAILABLE.
The command line did take a gateway's INTERNAL for a resend as the last word, and now says that an earlier copy may have been carried out.

**Found by** the independent reviews of `f65167d`.
