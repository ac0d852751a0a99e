# S1641: one gateway can't time an outage for a group whose clocks are all slow

**Open.** Nothing is lost. The group refuses calls as `bad_stamp` until its clocks are put right.

**Found by** a model that tested the fix of [S1003](S1003-slow-clocks-after-an-outage.md), and had written none of the code. It is a case of that bug which the fix doesn't reach.

**How it shows.** On real processes, with the default of one gateway, which is right and stays up. A group is down for 80 s, and all its replicas come back 70 s behind.

**The cause.** A group takes back lost time only on the word of two witnesses: two gateways, or one and a replica's clock. Here there is one.

**What was tried.** A grid's only gateway counted as two witnesses. The test then passes. That was not kept: a machine's wall clock and its monotonic clock come from one counter, so they can run fast or leap together.
That one machine would then take every group ahead, against all replicas. Timers would fire early, and a service's time can't go back. This is reasoned and not shown, since no monotonic clock of the simulation is wrong by itself.

Another group that has stayed up could be the second witness. That is not built, and it would not help a grid of one group.

**The test.** `sim`: `TestSlowReplicasDoNotHoldAGroupBackAfterAnOutageThatOneGatewayHasTimed` is expected to fail.
