# K62: a replaced replica's key worked for up to 90 s more

**Found by** a model that read the journal and had written none of the code, as what was left of [H82](H82-a-replaced-gateways-key-lived-on.md).

**How it showed.** On real processes, a replica of another group still took the old key 20 s after `replace` had succeeded.

**The cause.** Nodes took no gateway's word about replicas, and waited until they next asked the registry.

**The fix.** The gateway puts the replacement in a question to every node. Each checks the authority's signature, so this trusts the gateway with nothing new.

**What it costs.** Replacing a replica takes up to 0.7 s longer if another node is down.

**The rest of K62.** A key can no longer have its peers rewrite a file without end, since [H80](H80-a-registry-replicas-key.md) made a generation need a signature.
`admin.secret` is changed by hand, and backups are not encrypted. Both are by design, and the manual says so.

**The test.** `TestAReplacedReplicasKeyEndsWithTheCommand` in `e2e/misuse`.
