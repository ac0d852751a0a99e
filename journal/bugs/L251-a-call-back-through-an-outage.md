# L251: an outage ended a deferred reply that was to come by a call back

**How it showed.** A service put off a reply and sent a job to a worker, which took it, and was to call back. The worker's group was down for 130 s, and the client was told `no_reply` after 120.
The same happened round a ring of three, with the third's group down.

**The cause.** [L18's rules](L18-deferred-reply-runs-out-in-an-outage.md) follow unanswered calls. The job's call had been answered, so nothing tied the ticket to the group that was down. Nothing can: any later call may bring the reply.

**The fix** (`host/rollcall.go`). The time of all tickets stands still while anything in the grid does. About once a second, a group with tickets asks every group that has had a service and is not retired.
One that is down doesn't acknowledge that. One that is up answers if it has a stream that stands, a service that has been frozen for a second, a message or [a move](L290-a-commit-that-the-destination-had-not-heard.md) that waits for a silent registry, work that full disks have put off,
or a leader that has heard no gateway for 3 s [of its own running](S290-a-paused-leader-blamed-its-gateways.md). A group speaks only of what it sees itself, so no circle keeps the word up, and on a sound grid a forgotten reply ends as before.

A roll call that is on its way is no backlog, or it would keep a drained group from being retired (`TestRollCallsAreNoBacklog`).

Asking only when a ticket is about to expire would be cheaper, but an outage of 119 s would then still use up its time.

**The tests** are in `host/rollcall_test.go`, and in `sim` `TestADeferredReplyWaitsWhileAnyGroupIsDown` and `TestADeferredReplyWaitsWhileAGroupHearsNoGateway`. Each also demands that a forgotten reply ends afterwards.
Eight older tests of `host` let a reply's time run out beside a group that acknowledged nothing, which is now an outage. That group now acknowledges (`farIsUp`), and their limits are the same.

**What it costs.** While any group is down and not retired, or has one of those troubles, no forgotten reply ends anywhere: its caller waits, and its ticket counts against the service's share. That includes a group which always takes over a second to acknowledge.
A group with tickets sends each other group a small message every second or two, which is an entry for an idle one. While a group is down that message waits for it, for which `status` used to call the sender `degraded` ([P140](P140-degraded-for-a-roll-call.md)). `savedFormat`, `entryFormat` and the protocol's version change.

**What is left.** A pause of under 2 or 3 s of a group that the service doesn't call may be missed. The group now [names it afterwards](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-other-groups).

The time also runs while a client that is to bring the reply is itself down, or can't reach any of the gateways that are up. No fix is possible: the grid sees exactly what it sees of a client that will never call, and then the reply must end.

**Attacked.** Broken once, which is L290. Otherwise a call back survived outages of 135 s of the worker's group and of the registry, on real processes, and forgotten replies still ended after 120 s: after retirements, on an added group, and with minorities down. The roll call had also [hidden failures from older tests](../checking-changed-tests.md#tests-that-changed-with-the-finds-from-outside).

**Found by** two models that had written none of the code, on real processes.
