# S1651: with two gateways, no deploy ended over a slow tunnel

**Found by** a model that attacked the clients' fixes and had written none of the code, on real processes. No release had it.

**How it showed.** A module of 2 MB went through a relay at 60 KB a second. Each try ended with "the gateway has fallen silent".

**The cause.** [S1528's fix](S1528-commands-stayed-with-a-paused-gateway-behind-a-proxy.md) began to probe once the body was written. But the body was still in a buffer, and the probe waited behind it. A probe's answer can wait behind a download in the same way.

**The fix** (`client/probe.go`). The silence that is allowed grows by a second for each 2 KiB of that gateway's unanswered requests. Any piece of any answer from it counts as a sign of life.
A connection of the probe's own was rejected, since `ssh` puts all connections through one buffer.

**What it costs.** If a gateway behind a proxy pauses during a large upload, that request waits for its timeout or the proxy's, as it did before S1528's fix. The client can't tell that from a slow tunnel.

**The test.** `TestARequestOutlastsAProbeThatWaitsBehindATransfer`, in `client`.
