# S4113: a paused order stalled its services

**Found by** a model that tested moves and had written none of the code, on real processes.

**How it showed.** An order of 200 services with a low rate was paused. One that then wrote 2.25 MiB waited 31 s for its next call.

**The cause.** All mirrors with a backlog divided one credit of 32 MiB, and what it earns. That included those which were paused or waited for their rate, and so never sent their backlog.

**The fix.** A paused move that has yet to send doesn't slow its service, and doesn't count among those that share. One that keeps to a rate has a whole credit, and shares only once it has used that. See [the decision](../moves-that-send-nothing.md).

**The test.** `TestAMoveThatSendsNothingSlowsNobody`, in `host`.
