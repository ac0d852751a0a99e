# K81: `retire` is refused after `drain` has called it safe

**Found by** the check from outside.

**How it showed.** While other services moved, `retire` was refused up to nine times in a row.

**The cause.** It wanted a moment at which no group owed the registry an acknowledgement. Each move makes them owe a new one.

**The fix.** It waits for each group to acknowledge what it owed when the check began. That has the table in which the drained group owns nothing.
A group's own version would not do: it has that with the first of the version's rows.

**What it costs.** If a group is out of touch, the refusal comes 3 s later.

**The test.** `TestADrainedGroupStaysSafeToRetireWhileOtherServicesMove` in `e2e`.
