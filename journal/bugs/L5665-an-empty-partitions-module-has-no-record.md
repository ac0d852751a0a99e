# L5665: a partition that began empty is migrated unasked, if no other names its module

**Open.** **Found by** the model that fixed [L5661](L5661-an-empty-partition-was-migrated-unasked.md), by leaving the migration out of the upgrade that was cut short.

**How it shows.** Under 409739d9, a class has had the migration A, and an upgrade with no migration reaches only some partitions. A revival begins another empty, and instances are born there. When the upgrade is repeated they run A, though they have the new form: 9 of 20 did, on real processes.

**The cause.** No list names the empty partition's module, so it seems to lack nothing. To the command it looks like a partition from a backup that is older than A.

**Why it is open.** No fix was tried. One would ask for `--lacking` about every revived partition that has no migrations, and whose module no other names. That would also ask after many ordinary revivals.

**The test** is `TestAnEmptyPartitionWhoseModuleNoOtherNamesIsAskedAbout` in `registry`.
