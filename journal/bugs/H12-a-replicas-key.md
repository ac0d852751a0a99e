# H12: any replica's key read other groups' data, and stopped their nodes for good

**How it showed.** The key of a group that had been retired 95 s before read the audit trail, and the state of a service that moved between two
other groups. And a stolen replica that told each caller "you have been replaced" ended a gateway, which then never started again.

**The cause.** Replicas answered any node's questions but two, and gave a move's pages to any group. Nothing withdrew a retired group's keys.
And a node believed any peer about its own replacement.

**The fix.**
- A replica answers one question from a node that is no gateway: the registry's directory.
- An offer names the move's destination, and no other group is given its pages.
- Each node keeps the retired groups in `retired-groups.json`, and refuses their keys. It hears of one within 90 s. The registry still admits
  them, since its directory is what tells them to stop.
- A node believes that it has been replaced only from its own group or the registry. Any other's word makes it ask the registry.

**The tests.** `TestARetiredGroupsKeyReadsNothing` and `TestOneReplicasKeyCannotStopTheNodesOfOtherGroups`, in `internal/testing/e2e/misuse`.

**What it costs.** The saved offer has one more field (`savedFormat`). A replaced node that reaches only other groups is refused by them, but
runs until it reaches its own or the registry.

**Attacked.** A gateway takes a service's new route from any group's answer, so a stolen replica can draw other services' calls to its group. That is [H16](H16-a-replicas-key-draws-calls.md), and open.

The key of a registry replica could still end any node: [H80](H80-a-registry-replicas-key.md).

**Found by** the independent reviews of `f65167d`.
