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

**Open: the last outcomes.** With 10 to 300 calls on each side, every call is taken. With 45, 50 and 300 the last outcomes stay in their stream, as they do toward any group that has under half of its reserve. The simulation's disks never get a table's space back, which may be why;
that was not confirmed. `TestTwoFullGroupsTakeTheLastOutcomesThatEachHasForTheOther` is expected to fail.

**Attacked.** It held. In 150 seeds of `TestLeadersThatShedCallsMayFail` (`sim`) replicas were cut off and groups lost their power while slices were being shed, 1,722 in all. The audit found nothing. Without the shedding its story fails.
