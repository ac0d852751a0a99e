# S4109: a cut between a leader and its gateway stopped its requests to the outside until some client called

**Found by** a model that tested requests under cut links on real processes, and had written none of the code.

**How it showed.** None of 45 requests that a timer made reached the server in 45 s. One empty call released them all.

**The cause.** A replica took a gateway's path only from its calls and commands. Probes came through a relay, and kept the gateway among the live ones, so each offer went into the cut link.

**The fix.** A probe says whether it has come by [the gateway's chosen path](../one-way-to-a-group.md), and the replica then takes that path. It so also leaves a relay once the link is mended. All 45 came, and the longest waited 2 s.

**The test** is `TestRequestsGoRoundACutToALeaderThatIsSentNoCalls` in `sim`.
