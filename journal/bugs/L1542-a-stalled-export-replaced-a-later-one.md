# L1542: a stalled export replaced a deleted service's only copy

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** `delete --export` was paused, and run again. The second run saved the service and deleted it. Then the first put its older state in that file.

**The cause.** An export replaced whatever was at its path.

**The fix.** Just before it renames its file, a writer removes the unfinished files of that path's other writers. Their renames then fail. Any writer that is left began after this one had read the service.

Three other ways were rejected:

- A lock would let a paused run keep out the next.
- A look at the file before the rename leaves a gap for the same pause.
- Removing the others' files at the start would let overlapping jobs keep each other from ever finishing.

**The cost.** Of two exports to one file at once, the slower fails. The first form caused [P1632](P1632-a-leftover-blocked-exports.md).

**The test.** `TestAnExportThatWasOvertakenDoesNotReplaceTheLaterOne`, in `cli`.
