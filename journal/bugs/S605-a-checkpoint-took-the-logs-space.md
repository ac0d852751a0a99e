# S605: a checkpoint took the space of entries that the log had accepted

**How it showed.** In `TestALogTakesNoMoreThanItsDiskHasLeft` a replica stopped with "flushing the log: not enough disk space", after other changes had dealt its delays anew. Nothing was lost.

**The cause.** With 578 KB available, the log took an append of 185 KB. Before that was flushed, a checkpoint took 438 KB. Each had checked only against what was on the disk, and a checkpoint leaves a sixteenth of the reserve,
which is 64 KiB there. With the default reserve that is 32 MiB, so it takes a small disk.

**The fix.** The replica tells its `diskspace.Space` how much the log has yet to write, and every other writer leaves that much more.

**The test** is the same one, unchanged.
