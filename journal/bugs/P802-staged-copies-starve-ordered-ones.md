# P802: staged copies starve ordered ones

**Found by** a model that tested moves and had written none of the code.

**How it showed.** While 3,000 empty services were staged, one ordered move was aborted and another stayed queued.

**The cause.** A replica first fetches the copy with the fewest bytes left, and a staged one that is being refreshed has none. Each was refreshed every second, however many there were.
The abort was [P801](P801-a-copy-that-waits-is-aborted.md), and the queue [P803](P803-ordered-move-waits-for-staging.md).

**The fix.** Staged copies come last, and a replica refreshes at most 32 of them a second.

**What it costs.** With more than 32 copies on a group, or while an ordered copy uses all of the rate, a staged one is older when it is finished. It then needs one more round first.

**The test.** `TestAnOrderedCopyGoesBeforeStagedOnes` and `TestManyStagedCopiesAreRefreshedLessOften` in `sim`.
