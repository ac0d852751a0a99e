# L5561: a revival lost the usage of deleted services, though the backup had it

**Found by** a model that read the code of backups, and [listed it](../suspicions-about-backups.md).

**How it showed.** A tenant had made 8 calls, 7 of them to services that were then deleted. After their group's revival, `usage` said 1.

**The cause.** A service's usage is a record in its own space. A lost group's deleted services begin afresh on another group, and only live ones were loaded from the backup.

| option | |
|---|---|
| A group tells the registry the usage of each service that it deletes | It needs no backup, but adds a message to every delete, also on full disks. It misses a service that is deleted while its group is down. Not built. |
| **`revive` takes it from the backup** | Chosen. A live service's usage goes back to the same moment. |

**The fix.** A backup's index lists the deleted services that have a usage. As its last step, `revive` compares each deleted service's usage with the backup's, and sends it the record if it has less.
Only a service whose records were lost takes that, and it lowers no count, so the step can be repeated. If it fails, the command warns.

**What is left.** A backup of an earlier release lists no deleted service, so it helps only those that were deleted after it. A backup that may be of another history is not used for this. `retire --dead` has no backup.

**The test.** `TestARevivalKeepsTheUsageOfDeletedServices`, in `e2e`.
