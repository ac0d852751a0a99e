# S2700: a backlog of requests to the outside drained in bursts, 8 s apart

Nothing was lost. A service's backlog went at one gateway's room for each 8 s: by the default limits thousands of small requests, but only about 30 of 1 MiB.

**Found by** the simulation's egress seed 1049, which draws a gateway with room for one or two requests.

**The cause.** Requests that a full gateway had declined backed off together, and nothing offered one sooner when there was room again.

**The fix.** When a gateway reports the end of a request, the service's oldest declined request to the same server is offered at once (`requests/declined.go`).
One for one keeps as many under way as the gateway had room for, and the reviews still probe for more. It goes by the server, or a quick one would have large requests to one that hangs offered again and again.

**What remains.** Room that another service's requests have freed is still found only by a review, within 8 s.

**The test.** `sim`: `TestABacklogOfRequestsGoesAsFastAsItsGatewayHasRoom`.
