# S461: a leader took the time between two probes for its gateways' silence

**How it showed.** In seed 29006066 three forgotten replies had not ended after three minutes, on a sound grid.

**The cause.** [The time for replies stands still](L251-a-call-back-through-an-outage.md) while a leader has heard no gateway for `ReadingLife`. The seed makes that 1.5 s, and has gateways probe every 1.8 s.

**The fix** ([`replica/gateways.go`](../../internal/replica/gateways.go)). The silence must also be two probes long. With the defaults, of 3 s and 1 s, nothing changes.

**The test.** `TestAForgottenReplyEndsThoughGatewaysProbeSeldom`, in `internal/testing/sim`. The seed passes.

**What it costs.** Nothing.

**Attacked.** It was only read, and nothing was found.

**Found by** a [seed](../wide-seeds.md).
