# S821: a founding that was killed left a replica that couldn't start

**How it showed.** A local `restore` was killed while it founded its replicas, and `up` then waited for a majority. A killed `node --init` refused to run again, and the next start used up the permit.

**The cause.** Whether a founding had ended was guessed from which folders existed. A restored replica's state is made before its log, and looked like that of a replica that had run.

**The fix.** A founding first writes the mark `founding-unfinished`, and removes it when the disk is whole. No replica runs beside that mark, so `--init`, or a plain start, clears what is there and founds it again.
If the permit has been deleted meanwhile, the start leaves an empty disk, which catches up.

**The test.** `TestAFoundingThatWasInterruptedIsFinished`, in `internal/node`.

**What it costs.** Four more flushes in a founding.

**Found by** a model that tested backups and had written none of the code.
