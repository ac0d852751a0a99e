# S1825: over a round trip of 1.6 s, the Go client never connected with TLS

**Found by** a model that tested clients and tenants and had written none of the code, on real processes.

**How it showed.** Every call waited out its timeout, and was refused. Over the same link, curl had a reply in 4.9 s.

**The cause.** TLS and the upgrade together had a fixed 3 s.

**The fix.** They now have four times the silence that is allowed, which grows after each timeout. That is 3 s at first, and 12 s at most.

**What it costs.** After earlier timeouts, a gateway that trickles its handshake is left up to 9 s later. A round trip must still take under 3 s.

**The test.** `TestHandshakesMayTakeLongerAsSilencesMay`, in `client`.
