# S4121: a group of 5 with two dead replicas was shown as healthy, 3 of 3

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** A gateway was down while the group joined. It came back when the registry and the group's last two replicas were down. Through it, `status --check` and `can-stop` exited with 0, and the stop halted the group.

**The cause.** The gateway took the highest index that it had met for the group's size.

**The fix.** Each replica gives its group's size with its health. `health.Whole` counts those that the gateway has never met as unreachable, for `status`, `can-stop`, `replace` and the check that a group is dead.

**The test** is `TestAGatewayCountsTheReplicasThatItHasNeverMet` in `gateway/admin`.
