# P4321: a replacement could not start once a group had another size

**Found by** a model that tested groups of several sizes on real processes, and had written none of the code.

**How it showed.** A host still started its nodes with 4810e2f4, which then starts the grid's build. After `add-group --replicas 5`, a replacement in another group exited with `unknown field "group_replicas"`, and its old machine had been ended.

**The cause.** Every new `node.json` had all groups, with their sizes. The old program reads that file before it looks for the build that the folder names.

**The fix.** A `node.json` leaves out the added groups of other sizes, unless one is the node's own. Their addresses are in the folder's list of peers, where older nodes have them too. A replica of such a group still needs a host with 409739d9 or later, as it did when its group was added.

**The test** is `TestAGroupOfAnotherSizeIsInNoOtherNodesConfiguration` in `node/provision`.
