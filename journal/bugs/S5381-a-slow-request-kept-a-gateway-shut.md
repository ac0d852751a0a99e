# S5381: one slow request to the outside kept a restarting gateway shut for 15 s

**Found by** a model that tested the fix of [P4301](P4301-a-restart-lost-open-requests.md) on real processes, and had written none of the code. It came with that fix, and was never released.

**How it showed.** The only gateway was restarted while a request waited for a slow server. Connections were refused for 15 s, where calls used to pause for 0.1 s.

**The cause.** The gateway closed its port first and then waited for its requests, so that the two waits would fit into the 20 s of a stop. No successor could start meanwhile.

**The fix.** It waits for its requests beside its notice, serving calls, and closes its port last.

**The cost.** The wait is 13 s and not 15, since the 5 s for the last calls now follow it. All that time `/readyz` says that the gateway is stopping, and it begins no new request to the outside. With only one gateway those wait for its next start: one that it began now might be cut short, and be `Lost`.

**The test** is `TestAGatewayServesWhileItWaitsForItsRequests` (`e2e`, slow).

**A further cost** (P5461, found by a model that attacked this fix). While the only gateway waits, it takes calls and leaves their requests to its next start. One with a timeout of 2 s was sent after 17 s, against 1.9 s at 409739d9.
A request's timeout begins only when a gateway takes it. No test shows this.
