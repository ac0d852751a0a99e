# L802: a replica whose disk was mounted after its start confirmed calls that the next start lost

**How it showed.** Three machines were rebooted in turn, and each disk was mounted 3 s late. The group stayed healthy and confirmed 640 additions. After a clean restart it had 100.

**The cause.** The replica's open files were under the mount, and its new ones on the real disk. No operation failed, and the folder was compared with its path only between lives.

**The fix, and what it costs.** See [files in place](../files-in-place.md).

**The tests.** `TestAFlushFailsIfTheNextOpeningWouldNotFindIt` (`internal/storage/wal`), `TestAStoreWritesNoCheckpointOnceItsFilesAreDisplaced` (`internal/storage/disk`) and
`TestAReplicaStopsWhenADiskTakesThePlaceOfItsOwn` (`internal/replica`).

**Found by** a model that tested disks and had written none of the code.
