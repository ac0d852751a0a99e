# L814: a prune believed a proxy's 404

**How it showed.** A proxy answered two requests with its own 404 page. `prune --keep 3` deleted files of a backup that it kept, and exited with 0.

**The cause.** The S3 client makes up `NoSuchKey` for any 404. The prune took the backup for one that another prune had removed, and passed over it when it was listed again. A folder whose mount is away had the same effect.

**The fix.** A 404 or a list that is not in S3's own words is a failed request, and is made again. A prune takes a manifest for removed only if no later list has it, and stops at a list with no backup at all.

**What it costs.** A server that says "not found" with no S3 error in the body can't be used.

**The tests.** `backup`: `TestAPruneDeletesNothingBecauseThePlaceWasAway`. `place`: `TestARequestWithoutAWholeAnswerOfTheServersIsMadeAgain`, `TestAProxysPageIsNoEmptyList`.

**Found by** a model that tested backups and had written none of the code.
