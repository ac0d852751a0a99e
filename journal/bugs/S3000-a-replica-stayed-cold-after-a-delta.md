# S3000: a replica of a large group stayed slow for minutes after a delta

No answer was wrong.

**Found by** the profiles of a run with faults on eight groups of separate machines.

**How it showed.** A follower that had taken a delta used 1.4 cores where its peers used 0.8. When its group lost three replicas and elected it, calls waited for 6.6 s.

**The cause.** A delta and a rollback emptied the cache, and nothing filled it again if the state was over 256 MiB. Each first write to a key then read the disk.

**The fix.** Both [keep what is clean](../a-warm-catch-up.md), and a restarted replica reads as much more as its changes pay for.

**The tests.** `store`: `TestADeltaLeavesALargeServiceInTheCache`, `TestARollbackKeepsTheCache` and `TestADeltaOrARollbackLeavesNothingInTheCacheThatTheDiskLacks`.
