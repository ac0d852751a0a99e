# S1522: while no gateway was ready, commands used only the last

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** A grid waited for `trust-disks`, and its last gateway was cut off. The command failed, so the grid stayed down.

**The cause.** After [S1425's fix](S1425-a-short-timeout-at-a-cut-off-gateway.md), all gateways but the last were asked to pass if they weren't ready. The last one's failure then sent the next try to the first again.

**The fix.** All are asked, and a pass doesn't change which is preferred. If all pass, each is judged by its answer alone.

**What it costs.** One more round trip while none is ready.

**The test.** `TestRequestsFindTheSoundGatewayThoughNoneIsReady`, in `client`.
