# P804: a quiet group kept the disk of small services that had left

**How it showed.** Sixty services of 2 MiB were moved off a group. After 100 s, 116 of its 121 MiB were still there.

**The cause.** Only a dropped space of 4 MiB or more was cut out of the tables, since that cancels compactions. Smaller ones were left for compactions, and a quiet store has none.

**The fix.** The store remembers the smaller ones, from 64 KiB on. At each measurement of the disk it cuts out up to 32, while no compaction is running. In the same run, 3 MiB were left after 60 s.

**The test.** `TestManySmallDropsReturnTheDisk`, in `internal/storage/store`.

**What it costs.** One write to the manifest for each such space.

**What is left.** A table's file goes only when all of it is unused, so one that a remaining service shares waits for a compaction. So do spaces under 64 KiB, and those that were still waiting at a restart.

**Found by** a model that tested moves and had written none of the code.
