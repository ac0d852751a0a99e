# K51: the key of a gateway, or of a registry's replica, is an operator

**Found by** an independent test of the security promises, as what was left of [H80](H80-a-registry-replicas-key.md).

**How it shows.** On real processes, the key of one replica of the registry posed as a gateway's relay, and deleted a service.

**The cause.** The registry believes a gateway about who gave a command, and its own replicas about which gateway sent it.

**Tried.** The registry refused commands that its own replicas had relayed. The test then passed, and so did 60 wide seeds. It was undone, since it only hides the bug from that test:
the key can still be elected, and write the command in the log. And a lone gateway whose link to the registry's leader is cut could give no command.

A fix needs two things that were not built. Each replica of the registry must check a signature that only the command's author can make, where now every gateway can make any token.
And each group must believe the registry's stream only from a majority of its replicas.

**The test.** `TestARegistryReplicasKeyCannotDeleteAService` in `e2e/misuse`, which is expected to fail.
