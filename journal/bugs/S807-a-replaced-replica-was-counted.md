# S807: `can-stop` counted a replica that had just been replaced

**How it showed.** After `replace 0/1`, whose new machine had yet to start, `can-stop 0/2` said yes. That stop halted the group.

**The cause.** Only the registry was told of a replica's replacement. Gateways believed the old machine for up to 90 s, and it called itself ready.

**The fix.** A gateway reads the registry's directory before it counts replicas for `status`, `can-stop`, a rollout or a backup, as it did for `replace`. The gateway of the command learns of the replacement before it answers.
A node that hangs up on a replaced machine tells it why, so that machine exits.

**What it costs.** One more question to the registry for each of those commands. With the registry down, a gateway goes by the members that it last knew.

**The tests.** `e2e`: `TestAReplacedReplicaIsNotCounted`. `transport`: `TestAMachineIsToldOfItsReplacementByWhoeverHangsUpOnIt`.

**Found by** a model that tested the operator's commands and had written none of the code.
