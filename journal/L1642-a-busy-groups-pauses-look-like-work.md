# L1642: a busy group's pauses look like work, and use up a deferred reply

**Fixed for a service's own callees. Open for other groups.**

**Found by** a model that tested [L18's last fix](L18-deferred-reply-runs-out-in-an-outage.md#pauses-of-other-groups), and had written none of the code.

**How it showed.** On real processes, a callee's group was busy, and was stopped for 0.25 s in each 0.45 s. "No reply" came after 132 s, in which that group had been up for 59 s. That was in two runs. A third, on shared cores, did not show it, so only the tests below tell the fix from the old code.

**The cause.** That fix names no hitch if the log shows work for the time by which a pulse is late. But a leader times its work by the clock, so a pause within an entry is logged as work. Before, a callee named every late pulse.

**The fix** ([`host/hitches.go`](../internal/statemachine/host/hitches.go)). A group keeps such spans apart, and names them to the services that ask after a callee in it. They are saved with its watch.

**What it costs.** A callee's group whose entries are long delays "no reply" in its caller's whole group, at most 16-fold, while that caller has a deferred reply and an unanswered call to it.

**What is left.** Such pauses still count if the busy group is further away. Before L18's fix they were passed up a chain of calls, so that much is still worse than it was. A reply that waits for its own handler's call is safe at any depth.

| option, none of them built | |
|---|---|
| Name these spans in the roll call too | One tenant's long handlers would then delay every forgotten reply in the grid, by up to half an hour, with no fault. |
| Pass them up chains of calls | Each service on the way needs a pulse again, and each hop must lose some time, or a circle keeps a span up for ever. |
| Time work by the CPU's clock | That would mend the cause. But the log's figure also says how long a replay takes, so it needs a second one. |

**The tests,** in `host`, are `TestABusyCalleesHitchesDoNotUseUpTheTimeForAReply` and `TestOnlyCallersAreToldOfAPulseThatWorkMadeLate`. Both fail without the fix.
`TestABusyGroupsHitchesDoNotUseUpTheTimeForAReplyTwoCallsAway` is expected to fail.
