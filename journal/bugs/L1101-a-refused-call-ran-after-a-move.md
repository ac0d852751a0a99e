# L1101: a call was refused as `unknown_address`, and ran afterwards

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** A move's source was killed just after the commit, and the service was closed. Resends of calls that the source had let in were refused. When the source came back, those calls ran.

**The cause.** [L819's fix](L819-a-resend-after-close-is-told-unknown-address.md) took the owner to have every call that was let in. A source may still have some that it has yet to send.

**The fix** ([`host/closed.go`](../../internal/statemachine/host/closed.go)). The owner says that it is unsure until its source has sent the last copy. It says so too of a recent call that it may have forgotten, as after a revival.

**What it costs.** While such a source is down, a stranger's call is told `unavailable`.

**The test.** `TestAClosedServiceGivesTheOutcomesOfEarlierCallsAndRunsNoNewOne`, in `host`.
