# L1102: ten minutes after it ran, a call to a closed service was told that it was refused

**Found by** a model that tested the core and had written none of the code, on real processes.

**The cause.** [L819's fix](L819-a-resend-after-close-is-told-unknown-address.md) let a stranger's resend in only while its session had a record.

**The fix** ([`sessions/judge.go`](../../internal/statemachine/host/sessions/judge.go)). It is also let in if the service may have forgotten it, and it is too old to run. It then gets its outcome, or `expired`.

**What it costs.** One read of the store for each stranger's call that is over 5 minutes old.

**The test.** `TestAClosedServiceGivesTheOutcomesOfEarlierCallsAndRunsNoNewOne`, in `host`.
