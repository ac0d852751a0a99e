# P140: `status` called a sound group degraded for a roll call

**How it showed.** One group was down. `status` called another `degraded`, which had no call for it: "8 bytes have waited" for the group that is down.

**The cause.** A group with a deferred reply [calls the roll](L251-a-call-back-through-an-outage.md) of all groups, and the one that is down doesn't acknowledge that. Any stream that stood toward such a group was a problem of its sender.

**The fix.** A leader's report says whether a backlog is only roll calls, and toward a group that is down that is no problem of the sender's. Between two live groups it is still a stalled stream, and it is still listed as a backlog.

**The tests.** `TestABacklogSaysWhetherItIsOnlyRollCalls` in `sim`, and two cases of the table of verdicts in `health`.

**What it costs.** The protocol's version changes.

**Attacked.** On real processes a group with only a roll call stayed `healthy`. One whose service asks a caller in the dead group whether it may forget it is still called `degraded`, for those 6 bytes.
That line is true, and D60 forbids only the opposite error, so it was left.

**Found by** the check of the promises (D60), on real processes.
