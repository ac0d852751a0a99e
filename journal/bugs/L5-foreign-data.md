# L5: one replica on another group's or grid's data overwrote the other six

**How it showed.** Two mounts were swapped, or a machine was used again. The foreign log had the higher term, so its replica was elected, and the six sound ones
replaced their states with its state. `status` said healthy.

**The cause.** Nothing in a data folder said whose it was, and the newest log wins an election.

**The fix.** An empty file names the replica and the grid, by a digest of its authority's certificate ([`node/marks.go`](../../internal/node/marks.go)). It is written before any data is,
and in the folders of the log and the state too, since those can be restored alone. A node that finds another's mark, or data with none, says whose it is and exits
before it listens, and writes nothing there. It looks again each time that it reopens its disk.

The mark is a name and not a file's content, so that a flipped bit can't make a replica refuse its own disk, which must heal with no operator.
A peer's data is refused as well: it has that peer's votes.

**The tests.** `e2e`: `TestForeignDataOnOneReplicaHarmsNoOther`, `TestTheDiskOfAnotherGroupDoesNotOverwriteAGroup`.
`node`: `TestDataOfAnotherReplicaOrBuildIsRefusedAndLeftUntouched`, `TestALostMarkOrAnEmptyDiskKeepsNoReplicaDown`.

**What it costs.** A replica with foreign data stays down until it is given its own, or an empty folder. A replica can't be seeded with a copy of a peer's folder.

**Attacked.** Another group's log alone and its state alone were refused, also from a replica that had filled an empty disk from its peers. The tests fail without the check.
[L4](L4-builds-with-other-formats.md) has the one thing that passed the marks.

**Found by** the independent reviews of `f65167d`.
