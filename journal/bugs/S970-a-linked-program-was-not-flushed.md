# S970: a local grid's program could be empty after a power cut

**Found by** a model that read how files are written, and had written none of the code.

**The cause.** `program.Link` flushed the folder, but not the file that it linked. A compiler leaves that in memory. No power cut was run.

**The fix.** It flushes the file before that takes the old program's place.

**The cost.** One flush at each `up` and local rollout.

**The test.** `TestALinkedProgramIsFlushedBeforeItTakesItsPlace`, in `internal/node/program`.
