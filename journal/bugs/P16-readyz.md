# P16: `/readyz` never said that a gateway was stopping

Older commits call this P8.

**How it showed.** Polled every 5 ms, it went from 200 straight to a refused connection, and a request had a broken pipe. So no load balancer could keep deploy.md's "No call fails".

**The cause.** The gateway closed its listener at the moment at which it began to answer 503.

**The fix.** On SIGTERM it answers 503 there, and serves all else for 8 s more. It does so only if it has been found ready three times, and within the last minute: otherwise nobody would hear it.

**The test.** `TestAGatewaySaysThatItIsStoppingWhileItStillServes`.

**What it costs.** Such a gateway takes 8 s longer to stop. A load balancer that needs longer than that to act still loses requests.

**Attacked.** It held through a `restart` of the gateway: 503 within 20 ms, and every call was served for the 8 s that followed.

**Found by** the independent reviews of `f65167d`.
