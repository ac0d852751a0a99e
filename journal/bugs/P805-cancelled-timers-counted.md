# P805: a handler that cancelled timers was stopped for having too many

**How it showed.** A service with 600 timers could not cancel them and set one more.

**The cause.** The limit counted every change that the handler had staged as one more timer. The check of memory didn't credit cancellations either.

**The fix** ([`host/rules.go`](../../internal/statemachine/host/rules.go)). The shard notes the charge of each name that the running handler has changed, so both checks go by what the handler would leave.

**What it costs.** One entry in a map for each change to a timer.

**The test.** `TestOnlyTheTimersThatAHandlerLeavesCountTowardTheLimit`.

**Found by** a model that tested services and had written none of the code, on real processes.
