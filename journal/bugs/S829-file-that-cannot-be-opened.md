# S829: a replica never healed from a file with a damaged inode

**How it showed.** One table gave `EBADMSG` to `stat` and `open`, as on ext4 with a wrong checksum. Its replica was opened again every 10 s for ever.

**The cause.** [Openings were counted](S19-unreadable-file-never-heals.md) only after a failed `read`, and only for `EIO` and `EBADMSG`.

**The fix.** Any failed operation on a file begins the count, and `EUCLEAN` and `ENODATA` count too. Such a file can't be renamed or removed, so the whole state is set aside, and what can't be removed later becomes `discarded.N`.

More errors can now cost a state, so two rules are stricter. An opening counts only if the file's own folder takes a write: a mounted `state` may be away while the mark is written. And a damaged state is no longer deleted
because an earlier one is still there, which may be long out of date. It is kept as `state.damaged.later`.

**The tests.** In `internal/replica`: `TestAReplicaHealsFromAFileThatItCannotOpen`, `TestAReplicaGivesUpNoFileForAnErrorThatIsNotTheFiles` and `TestADamagedStateIsKeptBesideAnEarlierOne`.

**What it costs.** The second damaged state takes space until the replica has a new one, or needs the space.

**What is left.** A folder that can't be listed, and a damaged inode inside a folder that is a mount of its own, still need an operator to empty the disk.

**Found by** a model that tested recovery and had written none of the code.
