# S941: after one outage, a TypeScript client with a low rate never called again

**Found by** a model that tested the clients and had written none of the code.

**The cause.** Since the fix of L890, a call first ends the doubt about the one before it, which may take two withdrawals. At `--rate 1` the second was refused. The client gave up at once, and the next call began again with the first.

**The fix.** The client waits out such a refusal, and remembers how far it has come. A gateway charges withdrawals and acknowledgements to a second rate, so that they leave the first to the calls.
We first let the call itself wait out the rate instead. In a browser with a short timeout, that call was then in doubt in its turn.

**The cost.** A token may make twice its rate in requests, of which half run no handler.

**The test.** `TestTheTypeScriptClientAgainstAModel/lowRate`, in `client`. `TestAcknowledgementsAndWithdrawalsHaveARateOfTheirOwn`, in `internal/gateway`.
