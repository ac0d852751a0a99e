# L5341: an export still came between another and its deletion

**Found by** a model that tested the latest fixes on real processes, and had written none of the code.

**How it showed.** An account held 100. `delete --export` saved that, and its link stalled. A call made it 70, it was exported to the same file, and a call made it 100. The link went on, and the account was deleted. The only copy held 70.

**The cause.** [L5045](L5045-a-repeated-deletion-replaced-its-export.md)'s fix refuses a deletion whose sequence is older than the latest export. But the command read that sequence only after its export had ended, so an export in between counted as earlier.

**The fix.** An export's response has the header `Meridian-As-Of`, with the index at which the registry noted its beginning. The deletion is sent with that, and not at all without it.
An export that began earlier still can't replace the file afterwards: of writers that overlap, only the first to finish succeeds.

**What it costs.** The deletion is also refused if the service is pinned or ordered to move during its export. The command can be run again.

**The test** is `TestADeletionIsRefusedAfterAnExportLaterThanItsOwn` in `e2e`.
