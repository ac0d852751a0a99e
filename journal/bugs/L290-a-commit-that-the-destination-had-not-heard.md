# L290: a deferred reply ran out while its worker's destination had not heard of the commit

**How it showed.** A service put off a reply, which a worker's timer was to bring by a call back. The worker was moved, and the registry went down for 135 s after the source had heard of the commit, but before the destination had.
The worker ran nowhere, and the client was told `no_reply` after about 2 minutes.

**The cause.** [The roll call](L251-a-call-back-through-an-outage.md) saw a stuck move only as a frozen service at its source, and asked the registry only for a parked message. Here there was neither.

**The fix** (`awaitsRegistry` in `host/rollcall.go`). A group also asks the registry, and says that it stands still if that is silent, while it has a sealed arrival, or an old copy that has not been released.
The second is for a destination that has never had a service: it is on no roll of a group that has missed the commit too, but the source is.

**The test** is `TestADeferredReplyWaitsWhileADestinationHasNotHeardOfACommit` in `sim`. Each of its two cases fails without one half of the fix. Both demand that a forgotten reply ends afterwards.

**What it costs.** If the registry goes down between a move's seal and its release, no forgotten reply ends until it is back, even if the service has arrived. While any group has tickets, both ends of such a move send the registry
an empty message about once a second. What an entry does changes, within the `entryFormat` that L251 brought.

**Attacked.** The script that first showed it now passes, also with a destination that has never had a service and a source that restarts meanwhile. A forgotten reply still ended after 120 s among 203 moves.

**Found by** a model that had written none of the code, on real processes.
