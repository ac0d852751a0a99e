# P5022: renewing a token counts a Go client's long polls twice

Open. No answer is wrong.

**Found by** a model that tested the clients and had written none of the code.

**How it showed.** A user's client had 55 long polls open, of the 100 calls that it may have in flight. When its token was renewed, about 80 queries in a row, or 8 s of them, were refused as `rate_limited`. That was so in 4 runs of 4. With a token that lasted, none was.

**The cause.** The gateway closes a pipeline when its token ends, but that pipeline's calls keep their room until their own timeouts, of up to 10 s (`gateway/pipeline.go`). Their resends on the new pipeline take room again, and are charged to the rate too. Any new connection does the same.

**No fix was built.** The router could dismiss a closed pipeline's waiters for calls that have been taken. Or a resend that joins such a call could be left uncounted.

**The test.** `TestLongPollsThatAreResentWithANewTokenCountOnce` (`gateway`) is expected to fail.
