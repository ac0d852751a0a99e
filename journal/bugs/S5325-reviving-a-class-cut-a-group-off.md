# S5325: reviving a class cut a healthy group off from the registry

**Found by** a model that attacked the redesign of migrations, and had written none of the code.

**How it showed.** A class of 1,024 partitions with 400 migrations was revived. Its heir then took nothing more from the registry.

**The cause.** Each row had the whole plan, and messages were cut only by the number of rows. One had 46 MB, and the transport dropped it.

**The fix.** `tellRows` also cuts at a sixteenth of a frame. The plan is still sent once for each partition.

**The test.** `TestLargeRowsAreCutIntoMessagesThatFitAFrame` in `registry`.
