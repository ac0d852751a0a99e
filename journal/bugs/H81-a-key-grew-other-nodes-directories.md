# H81: any replica's key grew the memory and disks of other groups' nodes

**How it showed.** On real processes. Group 2's key named members 2/100 and up to group 0, with addresses of 60 KB. In 105 s each replica there went from 42 MB to over 600, and its `peers.json` to 48 MB.

**The cause.** A node takes a peer's word about that peer's own group, and keeps it for good. Neither the index nor the address had a bound.

**The fix.** A member must be one that some grid could have (`topology.Member.Possible`). A peer that names another loses its connection, so nothing that it says afterwards is heard without it.
The same bound holds for the registry's directory, whose retired groups now count once each. After its first thousand, a node logs one new member in 10 s.
The same attack now leaves the replicas at 43 MB.

**What is left.** A key that keeps raising a generation in its own group has a node rewrite that small file each time.

**The tests.** `TestAPeerCannotNameMembersThatNoGridHas`, in `internal/platform/transport`, and `TestTheRegistryCannotNameMembersThatNoGridHas`, in `internal/node`.

**What it costs.** Nothing.

**Attacked.** The first attack was run again, and left the replicas at 39 MB with no `peers.json`. A gateway's key that named 300 members within the bounds made that file 0.9 MB, and calls were still answered.

**Found by** an independent test of the security promises.
