# L803: the install loop, run again, destroyed running replicas' logs

**How it showed.** The nodes' folders were unpacked over a running grid. Calls went on, and after the next restart most logs were damaged and the group stayed down.

**The cause.** The shipped folder has the founding segment, `00000001.segment`. The log used its files again under their names, so that name came to hold live entries.

**The fix.** No frame but the founding one is written under that name: the file is deleted when it is released, and a log that begins anew starts at 2. Such a log also has another secret than the shipped label, so it
[puts its label back](../files-in-place.md). A flush fails if its segment has been replaced. The manual's loop now skips a node that is installed, which also keeps edits to `node.json`.

**The test.** `TestALogSurvivesItsFoundingDiskBeingUnpackedOverIt`, in `internal/storage/wal`.

**What it costs.** One more segment is made in a log's life. A log of an earlier build may have live entries under the old name until it is next cut.

**Found by** a model that tested operators' commands and had written none of the code.
