# H80: one registry replica's stolen key ends any node for good

**This is open.** It needs a stolen key.

**How it showed.** On real processes. The key of registry/0 told each node that dialled it that generation 4294967295 had replaced it. After 95 s all 13 others had exited, and none
started again. In the same way any replica's key ends the other replicas of its own group, and a gateway's the other gateways. No `replace` can surpass that generation.

**The cause.** A node believes the registry, and a node's own group, about generations, and keeps what it hears for good. That is what keeps an old and a new machine from being counted
as one replica ([`directory.go`](../internal/node/directory.go)). [H12](H12-a-replicas-key.md) only stopped it believing other groups.

**What was tried.** Two rules together: a node takes a new generation from the registry only if a majority of its replicas name it, and takes none that leaps by more than 16.
The test below failed as before, so neither was kept.

- A majority is no help. The key poses as a gateway's relay to its own group, and submits the command that `replace` does. The honest replicas then all say the same. Without relays, it could still lead, and write the log.
- A leap is not needed: generation 2 ends a node as well. And a replica that ignored a true leap would go on counting the old machine, which can lose data.

What would close it is the authority's signature on each generation, in the registry's state, the nodes' files and the protocol, and on each retirement too, which also ends nodes for good.
That was not built. The key would still be an operator's, and could delete every service: consensus here tolerates crashes, not lies. [security.md](../docs/security.md#secrets) now says so.

**Getting the grid back.** The nodes' data is untouched. Where the lie was only told to nodes, the first two of these steps brought a grid back with its data:

1. Take the thief off the network. Make sure that no machine that was ever replaced can start: the nodes are about to forget it, and calls could be lost.
2. Stop all nodes, remove `peers.json` and `peers.reserve` from every node's folder, and start them.
3. Replace the node whose key was stolen.

If the lie is in the registry's log, the nodes hear it again, and no way back is known.

**The test.** `TestARegistryReplicasKeyCannotEndTheNodesOfOtherGroups`, in `internal/testing/e2e/misuse`, is marked as expected to fail.

**Found by** an independent test of the security promises.
