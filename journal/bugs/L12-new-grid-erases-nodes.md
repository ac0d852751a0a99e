# L12: `up` and `provision` erased the disks of nodes in their folder

**How it showed.** Either command, on a host's folder of nodes or on a grid's whose `authority/` had been moved, exited with 0. Every node of the
same name was gone with its log, even a running one.

**The cause.** A folder without a plan counted as empty, and each node's folder and data were removed before they were written.

**The fix.** Package `provision` removes nothing any more.
- A new grid or group is refused where a node runs, has run, or has left data.
- Whatever else is in the way goes to `set-aside/` in the grid's folder: what an interrupted command left, old keys, and a replaced node's
  folder and disk. `replace` refuses while a process runs from the folder that it would write.
- `up` emptied the disk of any replica whose folder had the file `founder`, which comes back with a backup. It now leaves a disk alone unless its founding was interrupted.
- Of the other calls of `RemoveAll` outside the replica, one could take what it had not made: a failed `bench` preparation removed its target
  if that was a file, or a folder that it couldn't read. The rest remove their own temporary folders or caches, or are the faults of tests.

**The tests.** `TestANewGridIsNotMadeOverTheNodesOfAnother` and `TestUpDoesNotFoundAReplicaThatHasRun` in `internal/testing/e2e`;
`TestNoNewNodeIsPutWhereAnotherHasBeen` and `TestWhatIsInTheWayIsSetAside` in `internal/node/provision`.

**What it costs.** A replaced disk takes up space until the operator removes it.

**Attacked.** A running grid without its `authority/`, a folder with data alone, and a running replica's data folder were all refused. But a grid could be made *in* a node's folder, which
set its `ca.pem` aside, so that it didn't start again. That is refused now (`TestNoGridIsMadeInTheFolderOfANode`).

**Attacked again.** Grids that were made in another's `authority/`, in its `nodes/`, and beneath a node's folder set nothing aside.
A later reading of the last mend, with no run, found nothing.

**Found by** the independent reviews of `f65167d`.
