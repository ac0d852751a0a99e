# S31: a large backlog for a dead group stops a group whose disks then fill

**How it shows.** Much waits for groups that are down or cut off, and then another program takes every free byte. The group goes on until its log has taken half of the reserve. It then
answers no read and deletes nothing, until it is given space. Nothing is lost. On real processes with a reserve of 64 MiB, a group with 21 MiB waiting went on.

**The cause.** Every checkpoint holds all that waits, beside the last copy. With more than about half a reserve none fits, and the log can't be cut.

**Open.** Those calls can't be shed: the other group may have taken them. To let no more wait than a third of the reserve, even with space, would refuse calls in every outage. A cure has to
write a slice to the disk once, and not in each checkpoint. That changes the saved state, and was not built. [S29](S29-two-full-groups-wait-for-each-other.md) has the same cause.

**The test.** `TestAFullGroupWithMoreThanAReserveForADeadGroupGoesOn` (`sim`) is expected to fail.
