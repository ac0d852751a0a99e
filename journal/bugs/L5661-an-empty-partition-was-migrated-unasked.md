# L5661: a partition that began empty was migrated unasked, after an upgrade was cut short

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** Under 409739d9, an upgrade with a migration reached only one partition. A revival began the other empty. Its new instances then ran an earlier migration, and the grid didn't ask for `--lacking`.

**The cause.** The intact partition's record of that module counted as outdated, and the empty partition's replaced it. So nothing seemed to be lacking. The marking of outdated records had brought this bug back.

**The fix.** The command asks about all that any record has had in force with the module. If no other record names it, that is [L5665](L5665-an-empty-partitions-module-has-no-record.md).

**The tests** are `TestModelAnEmptyPartitionIsSeenToLackItsMigrations` in `registry`, and `TestARevivedPartitionsRecordIsNotBelieved` in `e2e/upgrade`.
