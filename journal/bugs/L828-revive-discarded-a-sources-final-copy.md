# L828: `revive` discarded the final copy that a move's source held

**How it showed.** A move's destination was lost between the commit and the end. The healthy source had confirmed a total of 105, and the revived service had the backup's 5.

**The cause.** Retiring the destination released the source's copy, which was the only one left.

**The fix.** The registry gives such a service back to the source, with a row that names the move. The source makes its copy the next incarnation, with the usual doubts about later calls, and it waits for `--resume` like the others.
The backup is used instead if it has seen the service arrive, or if the source has been given up too. The dry run names these services.

**What it costs.** What the destination confirmed is still lost. The source reads the service's records, but not its data, in one entry. It gets the service even if it is being drained. The move is still listed as `done`, since a committed move is never aborted.

**The tests.** `sim`: `TestAServiceIsRevivedFromTheCopyThatItsSourceStillHas`, `TestABackupThatIsNewerThanTheSourcesCopyIsPreferred`.

**Found by** a model that tried suspected losses and had written none of the code.
