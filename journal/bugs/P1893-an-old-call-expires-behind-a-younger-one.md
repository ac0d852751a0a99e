# P1893: a call that waited for a quota expired behind a younger one

**Found by** a model that mended the rest of [L1530](L1530-calls-expired-while-they-waited-for-a-quota.md), in a unit test.

**How it showed.** A tenant was minutes over its quota of CPU. Two of its calls waited, and the second had a stamp that was a minute older. The first was rejected in time. The second was told `expired`, though it never ran.

**The cause.** Only the first call of a mailbox was looked at.

**The fix** ([`host/quota_wait.go`](../../internal/statemachine/host/quota_wait.go)). Once a second, calls that would get no handler go to the front of such a mailbox. None passes a call of its own session, and a waiting migration counts those that have passed it.

| rejected | |
|---|---|
| Read the whole mailbox in each entry | A tenant that is over its quota could use its group's time. |
| Pass over a mailbox whose first call has had a trial cut short | The first form. On real processes 66 of 950 calls still expired. |
| Reject any call that is too old | That would say "it had no effect" of one that a restore has lost. |

**What it costs.** While clients' calls wait for a quota, their group makes an entry each second, and reads them in it.

**The tests.** `TestNoCallExpiresBehindAYoungerOne` and `TestARejectThatGoesFirstLetsNoMigrationPassACall`, in `host`.
