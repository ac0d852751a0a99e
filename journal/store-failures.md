# Keeping Pebble from ending the process

Pebble meets a failed manifest write by exiting, and a failed directory sync by panicking. A replica
should say what happened and heal, and a simulation holds many replicas in one process.

Just letting the logger's `Fatalf` return is unsafe (from reading the code): the ingest then deletes
its tables, though the manifest record that names them may have reached the disk. So Pebble sees the
file system through a fuse. After the first failure it refuses every change, which leaves the disk as
a crash would have.

`TestEveryFileOperationFails` fails each operation of a short life in turn and then cuts the power.
It found two more faults:

1. **Pebble's memory doesn't survive the error either.** When a manifest write failed, its L0
   bookkeeping was half updated, and a compaction panicked (seen under the race detector, which turns
   on Pebble's own checks). The fuse now hides errors on the manifest and its marker from Pebble, and
   the store reports them instead.
2. **A crash during a start could leave a marker that names no manifest.** Pebble creates both and syncs
   the directory once, so it relies on the file system to keep them in order. The store then counted
   as damaged. The fuse now syncs the directory before and after a marker is created.

Damage to the manifest's last record, or the loss of its marker, looks like an older or an empty
store. The store can't tell; the replica must compare the saved index with its log.
