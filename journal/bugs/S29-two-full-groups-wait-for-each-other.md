# S29: two full groups wait for each other

**How it showed.** Two groups were cut off from each other until each had about 20 MiB of calls for the other, with a reserve of 64 MiB. Then another program filled the disks
of both, and the link came back. Neither took anything from the other again, so those calls had no outcome, and the status said that both streams had stalled.

**The cause.** S4's fix leaves a slice in its stream unless the disks have twice the space of all that waits. That counted the group's own streams, which drain only when the peer takes them.

**The fix.** A group's own streams only have to fit its next checkpoint (`leader.hasSpaceFor`). The same case on real processes now drains.

**With more than half a reserve on each side,** no further checkpoint fitted on either, and to take a slice cost as much log as it freed at the peer. Four things mend that:

- A long stream is written once ([S31](S31-a-backlog-for-a-dead-group-stops-a-full-one.md)), and then takes nothing from the reserve.
- If a slice has no space, while much of the group's own waits for that peer, the leader takes its calls without their bodies (`courier.fitted`), and they are rejected as a full mailbox would reject them. That frees far more than it costs.
- A leader took slices by figures that were up to a measurement old, so a long backlog could overrun a small reserve and stop a replica. It now counts those that it has taken since.
- The log's last file is freed only by a later entry, and an idle group could refuse slices for want of just that space. Its leader now makes one.

**Tests.** `sim`: `TestTwoFullGroupsTakeWhatEachHasForTheOther` and `TestTwoFullGroupsWithMoreThanAReserveForEachOtherGoOn`. On real processes two groups with no free byte and a cut link
went on and drained. But disks small enough for a test never let over half a reserve wait, so they did before, too.

**What it costs.** In the second case, calls are rejected that would have waited for the operator. A nearly full group takes slices a little more slowly. The leader alone decides both.

**The last outcomes.** With 45, 50 or 270 calls on each side the last outcomes stayed in their stream, as any did toward a group with under half of its reserve. With 45 or 50 that came of the simulation's disks, which never get a table's space back:
the store had 11 KiB, and was still charged for 462. But on a trial disk that did give it back, 7 of 79 sizes from 10 to 400 still stuck, with calls behind a few rejects. A small outcome adds little to the record of its call, so it now has a rank of its own,
just above clients' calls (`SmallOutcome`), and between two groups that wait for each other that of a call (`courier.needOf`). On the trial disk all 79 then drain. On the simulation's own, 69 do, where 55 did; in the one of the rest that was looked into, tables that are gone had taken the groups under an eighth of their reserves.
The test is `TestTwoFullGroupsTakeTheLastOutcomesThatEachHasForTheOther`. Three stories that need a small reply to stay in its stream now fill their disks further. It costs up to three sixteenths of the reserve for outcomes whose handlers can't write, and no format changes.

**Larger outcomes.** Giving them the rank of a call while the group's own stream stands was built, and not kept. Once one group had taken its share, the other went on refusing, and the kept outcomes shut clients out.

**Attacked.** It held. In 150 seeds of `TestLeadersThatShedCallsMayFail` (`sim`) replicas were cut off and groups lost their power while slices were being shed, 1,722 in all. The audit found nothing. Without the shedding its story fails.

**The rank of small outcomes, attacked.** Broken, and partly mended. A slice was weighed by its bytes, but an outcome whose handler can't write is kept in a record of about five times its size. So 1,500 rejects took a group
from 448 KiB of a reserve of 1 MiB to 68, and a neighbour's client had no answer, where it had had one. Such a slice was then made to count four times, also among those that were taken lately, except between groups that wait for each other.
The test is `TestSmallOutcomesLeaveAFullGroupSpaceForItsClients`. Of 40 sizes from 10 to 400 the same 32 drain as before.
Of 16 other floods, 7 shut clients out before, and 1 does now.

## What sweeps then showed

Of 79 sizes from 10 to 400 calls, 19 still stopped, and 14 on disks that get old tables' space back. So did 270 calls with 3 seeds of 24. Printing each leader's figures at the end showed that most had the space.

| cause | fix |
|---|---|
| One small outcome made all of its slice count four times, calls' bodies included | Each message is weighed by itself (`host.Weigh`). A kept outcome counts six times, on any disk: with four, 2 more of 40 floods shut clients out |
| Calls were shed only while over an eighth of a reserve waited the other way. A group that had drained went on refusing the peer that hadn't | Any slice that has waited for 5 s is taken in a form that fits ([`slicespace.go`](../../internal/replica/slicespace.go)). Its outcomes, of any size, then only leave clients their space |
| A checkpoint was cut with a stream that couldn't fit, because the cache was dirty, the disk's figure old or a table's overhead left out | That cut waits too, up to half of the cache, and the disk is measured first |
| A cut that didn't fit kept messages which had long been delivered | The replica runs its log again, and cuts anew (`cutAgain`). A better estimate before the cut was tried first, and left 4 of 201 sizes stopped |
| An idle group kept a written stream that had drained | It writes a checkpoint |
| Each vain retry of a kept outcome wrote its record again, six times in the first minute | It waits for space, new code or a move, or else an hour |

All sizes now drain on disks that get that space back, and so do those seeds. The rest is [S1571](S1571-a-slice-of-outcomes-does-not-fit.md). Of 40 floods 1 shuts clients out, in a group whose own next checkpoint takes it below their rank.

**The tests.** `sim`: `TestTwoFullGroupsDrainWhateverEachHasForTheOther`, `TestTwoFullGroupsTakeTheirLastOutcomesWithAnySeed`, `TestTwoFullGroupsTakeTheLargeOutcomesThatEachHasForTheOther` and `TestSmallOutcomesLeaveThatSpaceToAGroupWithMostOfItsReserve`.

**What it costs.** Large calls to a very full group are rejected after 5 s, where they waited for space. Kept outcomes may take a group down to five sixteenths of its reserve. The last row changes what entries do.

**What no rule can mend.** An outcome may not be dropped. A group that has no space for it leaves it in its stream, with all that is behind it, as the [runbook](../../docs/runbook.md#full-disks) says.

**Found by** a developer, in the way that is told above.
