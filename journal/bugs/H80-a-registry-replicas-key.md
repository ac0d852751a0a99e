# H80: one registry replica's stolen key ended any node for good

It needed a stolen key.

**How it showed.** On real processes. The key of registry/0 told each node that dialled it that generation 4294967295 had replaced it. After 95 s all 13 others had exited, and none
started again. In the same way any replica's key ends the other replicas of its own group, and a gateway's the other gateways. No `replace` can surpass that generation.

**The cause.** A node believes the registry, and a node's own group, about generations, and keeps what it hears for good. That is what keeps an old and a new machine from being counted
as one replica ([`directory.go`](../../internal/node/directory.go)). [H12](H12-a-replicas-key.md) only stopped it believing other groups.

**What was tried.** Two rules together: a node takes a new generation from the registry only if a majority of its replicas name it, and takes none that leaps by more than 16.
The test below failed as before, so neither was kept.

- A majority is no help. The key poses as a gateway's relay to its own group, and submits the command that `replace` does. The honest replicas then all say the same. Without relays, it could still lead, and write the log.
- A leap is not needed: generation 2 ends a node as well. And a replica that ignored a true leap would go on counting the old machine, which can lose data.

**The fix.** The authority signs each replacement and each retirement. The registry refuses a command without that signature, and keeps it. A node checks it again,
whoever has told it, so the rule about whose word counts is gone. A replacement's certificate holds its signature, and its folder those of all earlier ones, so that it can pass them on.

- Passing on certificates would have needed no second signature. But nine don't fit the space that a node sets aside, and `replace` tells the registry before it issues one.
- What older builds have recorded has no signature. A node keeps what is in its own files. If a peer names a replacement in its own group without one, it drops that connection, and doesn't just
  ignore the word: else it might count the old machine while that peer counts the new. It connects again once it has met the replacement, or has a signature.
- Signing the old retirements during a rollout would have signed whatever a gateway said. The operator repeats them instead.

**What is left.** The key is still an operator's, and can delete every service: consensus here tolerates crashes, not lies. Groups don't check the registry's notice that closes their streams
to a retired group. A signature has no lifetime. [security.md](../../docs/security.md#secrets) says so.

**The tests.** `TestARegistryReplicasKeyCannotEndTheNodesOfOtherGroups`, on real processes, and `TestOnlySignedWordEndsANode`.

**Found by** an independent test of the security promises.
