# S29: two full groups wait for each other

**How it showed.** Two groups were cut off from each other until each had about 20 MiB of calls for the other, with a reserve of 64 MiB. Then another program filled the disks
of both, and the link came back. Neither took anything from the other again, so those calls had no outcome, and the status said that both streams had stalled.

**The cause.** S4's fix leaves a slice in its stream unless the disks have twice the space of all that waits. That counted the group's own streams, which drain only when the peer takes them.

**The fix.** A group's own streams only have to fit its next checkpoint (`leader.hasSpaceFor`). The same case on real processes now drains.

**What is open.** With more than about half a reserve waiting on each side, no further checkpoint fits on either. To take a slice costs as much log as it frees at the peer, so no order
of taking them ends that. The groups go on until their logs have taken half of the reserve, and then stop until one is given space. Nothing is lost. A cure has to keep the bodies of calls that
will be rejected out of the log, or the streams out of all checkpoints but the first. Either changes a format, and neither was built.

**Tests.** `sim`: `TestTwoFullGroupsTakeWhatEachHasForTheOther`. `TestTwoFullGroupsWithMoreThanAReserveForEachOtherGoOn` is expected to fail.

**What it costs.** Nothing: the leader alone decides this, and no format changes.

**Attacked.** It was only read, and nothing was found.
