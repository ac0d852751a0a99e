# H1261: a signature that was sent in vain never lapses

**Found by** the developer who fixed [K52](K52-a-refused-command-leaves-its-signature.md), as what is left of it.

**How it shows.** The grid changes between the two requests of `retire`, so the signed one is refused. A year later the same signature retires the group. Only a gateway or a replica of the registry has seen it.

**The cause.** A machine that returns after a month must believe a signature from any peer, and can't tell whether the registry took it.

**Open.** Two fixes were weighed, and neither was built. The registry could remember the signatures that it has refused, or want a second one with a lifetime.
Either would pass the test. But whoever has seen the signature holds a node's key, and can show it straight to other nodes, which can't ask the registry while that is down. That key can also [delete every service](K51-a-registry-replicas-key-is-an-operator.md).

**No signature of the authority's alone can end it.** Whatever the command signs last passes a gateway before the registry has taken it. A node that is cut off from the registry sees the same bytes whether that then took it or not.
So the proof would have to be the registry's too, and not by one key that all its replicas hold. Most of its replicas would each have to sign what they have committed.
A machine that returns may know none of the registry's present replicas, so it would need a chain of such proofs. That is not built.

**The test.** `TestASignatureThatWasRefusedCannotBeUsedAYearLater` in `registry`, which is expected to fail.
