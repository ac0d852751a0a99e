# P4322: `revive` put a service on a smaller group, though a large one had room

**Found by** a model that tested groups of several sizes on real processes, and had written none of the code.

**How it showed.** A revived service's first heir ran out of disk. The service went to a group of 1, with no warning, while another group of 3 had room.

**The cause.** The command tried the other groups by their numbers.

**The fix.** It tries those with most replicas first, and warns when a service goes to a smaller group.

**The test** is `TestAServiceThatFindsNoRoomGoesToASmallerGroupLast` in `cli`.
