# S290: a leader that had been paused said that its gateways were silent

**How it showed.** After [L251](L251-a-call-back-through-an-outage.md), plain seeds 112, 137 and 296 of the simulation made no progress. In each, a service with room for no saved outcome held a forgotten reply,
and so refused the reads of its diary. For those the check pauses the whole grid every 6 s, to let records expire. The reply, which should end after 2 minutes of running, had not ended after 3.

**The cause.** A leader said that it heard no gateway if the last probe was 3 s old by its clock, and that goes on through a pause of its own. So it said so after each pause, until the next probe, which took up to 1.4 s.
The roll call took that for a second outage, and stopped the time of all tickets until 4 `ReplyGap`s after it, while the grid was running.

**The fix** ([`replica/gateways.go`](../../internal/replica/gateways.go)). A gateway's silence is counted in the replica's ticks, of which a pause has none. It adds up across pauses, so they can't hide that the gateways are gone. The check is unchanged.

**A wrong guess.** Excusing time to come only once two roll calls have found trouble mended one seed of the three, since the false word often outlasted the first. It was not kept.

**The tests.** `TestOnlyTheTimeInWhichALeaderRunsIsItsGatewaysSilence` in `sim`, and the three seeds in `TestSeeds`.

**What it costs.** Nothing. A real outage still delays "no reply" by up to 6 s more than it lasts.

**A fault of the simulation.** In plain seeds 25900241 and 25900325 a group that had been added said for ever that it heard no gateway, since no client had a call for it. A real gateway meets every group in the survey that it makes
each second (`admin.fly`), but a simulated one is only a router. Those now meet a group when the registry has added it. No limit has changed, but seeds that add a group take another course from there.

**Attacked.** A deferred reply outlasted a pause of the gateway of 150 s, and one of 200 s in which all replicas were also paused briefly every 2 s. That a forgotten reply ends among long pauses was only read.

**Found by** the simulation.
