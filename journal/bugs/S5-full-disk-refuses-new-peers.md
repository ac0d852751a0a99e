# S5: a replica with no free byte refused every peer that told it of a new machine

**How it showed.** Another program had filled the disks, and the replicas went on with their reserves. Replacing one of them, as `status` advised, took the group
down. A new group, or a new machine of the registry, was never heard.

**The cause.** A node writes `peers.json` before it accepts a new member, and that write needs free space. Its failure refused the connection, and closed every other that carried the same news.

**The fix.** Only a replacement in the node's own group has to be on disk before it is accepted. For those there is `peers.reserve`, a file of two slots that is made
at the start and overwritten in place (`node/reserve.go`). Other members are kept in memory, and saved when there is space. The replica's own reserve was no help: it may be
on another disk, and isn't there while the replica is closed.

**Tests.** `e2e/fulldisk`: `TestReplicasWithNoFreeByteAcceptNewMachines`. `node`: `TestAFullDiskKeepsNoMemberOutAndForgetsNoneOfTheOwnGroup`.

**What it costs.** 8 KiB in each node's folder. A node that restarts on a full disk has forgotten the other groups' replacements since it filled, and accepts their
predecessors until the registry or a peer has told it again. No existing format changes.

**Attacked.** Only by reading, and by running its tests again. The change that fills all three folders where no replica of the group is replaced makes its test stricter.

**Found by** the independent reviews of `f65167d`.
