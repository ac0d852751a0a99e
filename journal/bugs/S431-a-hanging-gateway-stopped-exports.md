# S431: while the first gateway hung, `export`, `replace` and `add-group` always failed

**How it showed.** One of two gateways was paused. Those commands failed after 3 s, 9 times of 9, also `replace` of that very gateway. So backups stopped.

**The cause.** The client went on to the next gateway only if it couldn't dial, and a paused one fails in the handshake. Other commands send again. These don't, and each new process begins with the first gateway.

**The fix** ([`client/connect.go`](../../client/connect.go)). It goes on whenever it has got no connection. Without TLS there is no handshake, so it also goes on with the two reads that these commands begin with, if no answer has begun.

**The test.** `TestARequestGoesToTheNextGatewayIfThatIsSafe`, in `client`. It also demands that a change which has been sent is not sent again.

**What it costs.** Nothing.

**Attacked.** With the first gateway paused, `export` and `replace` succeeded 6 times of 6 on real processes, and `export` did without TLS too. `add-group` was not run so.

**Found by** a model that had written none of the code, on real processes.
