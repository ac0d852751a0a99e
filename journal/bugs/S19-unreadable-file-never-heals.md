# S19: a replica whose disk couldn't read a file never healed

**How it showed.** A segment of the log, or a table of the store, gave `input/output error`. The replica stopped, was opened again on the same files, and so on for ever.
The same files healed if they read as zeros.

**The cause.** Only bytes that were read and found wrong counted as damage.

**The fix** (`replica/unreadable.go`). A failed read leaves a mark that names the file. Each later opening counts itself in the mark, with a flush, and then reads that file through. If it can, the mark
goes. After nine such openings, 23 s, the files of that folder that can't be read are moved to `unreadable/`, and the replica heals as from any missing file. If the file
is the log's, the whole log goes, in one step.

An opening counts only if the disk has just taken a write. So storage that is away from a whole group, for however long, costs no file. Should the files have been readable after all,
they are there until the replica has caught up. A group of one moves nothing.

**Tests.** `replica`: `TestAReplicaHealsFromFilesThatItsDiskCannotRead` and `TestAReplicaGivesUpNothingThatItsDiskCannotReadForAWhile`.

**What it costs.** The replica is down for those 23 s, and then reads the folder once. A disk that is too full for the mark heals only once it has space. No existing format changes.

**Attacked.** Broken, and mended. At first only the unreadable files of a log were moved. The log then took those behind the hole for spares, and overwrote them. So 23 s in which most of a group's disks
took writes and failed to read one file destroyed confirmed entries on all of them, where before the fix nothing was lost. Now the log is set aside whole, which also leaves no half-done move for a crash, and no mark
that could outlive a catch-up. Such a group is still down, until an operator puts the logs back as the runbook says (`TestLogsThatWereGivenUpCanBePutBack`). The old log takes space until the
replica has caught up. A single replica also healed from each of these alone: the label, one segment, and the store's manifest and options.

A second try spoiled the replacement logs of all replicas too, twice over. The first logs were kept, and could be put back.
A state could still be lost for good in two ways, both mended (`TestAStateThatWasGivenUpCanBePutBack`): if the empty file that names the store's manifest gave errors too, it was moved, and the store began afresh and
removed its tables; and an unreadable manifest of the new store overwrote the one that had been set aside. Empty files now stay, and the new store's go to `unreadable/state.later`.

That second mend held on real processes, whose reads were made to fail by `strace`. All three replicas of a group lost their manifests and a table, one of them while it was still healing from an earlier loss of all its tables. For 90 s the group gave no
answer. With the files put back as the runbook says, it had every call, and the replica whose folders now mixed two states took a peer's.

**Found by** the independent reviews of `f65167d`.
