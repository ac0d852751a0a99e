# P160: `replace` set a retired replica's disk aside, and then failed for ten minutes

**How it showed.** On a local grid, `replace` of a replica of a retired group started a new node, and was refused by the registry until its timeout. Meanwhile `down` was refused.

**The cause.** Only the registry's last word looked at whether the group was retired.

**The fix.** The plan's check against the registry refuses it, before anything is touched, on any grid.

**The test.** `TestAReplicaOfARetiredGroupIsNotReplaced`, in `internal/testing/e2e`.

**What it costs.** Nothing.

**Attacked.** On a local grid, `replace` of a retired group's replica was refused with the right words, 2 times of 2, and `down` then worked.

**Found by** a model that had written none of the code, on real processes.
