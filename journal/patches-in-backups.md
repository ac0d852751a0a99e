# Patches in backups

## The problem

A backup [stored 826 MiB of 1 GiB again](the-last-comparison.md), though the heavy writing seemed to have ended before the backup before it.

**A wrong guess:** that compactions had rewritten the tables. They make a follower *read* a range again, but it then finds the hash that the last backup has, and sends nothing.

**The cause.** `bench` begins its traffic a second after it says so. The script didn't allow for that, so the last moments of the writing came after the earlier backup's cut.
One changed pair cost its whole chunk of 1 MiB. So 1,600 writes, scattered over 1,000 chunks, are enough to store four in five of them again.

That was reproduced with one replica on two cores: 1 GiB, 4,000 writes a second, and a second backup that began 0.7 s before they ended. One run of each; the MiB that each backup added:

| | first | second | third | fourth, after 5 writes a second |
|---|---|---|---|---|
| whole chunks | 1,045 | 1,045 | 748 | 58 |
| patches | 1,045 | 55 | 1.3 | 0.3 |

## Options

Only the last was built. The other figures are arithmetic.

| option | |
|---|---|
| Smaller chunks | At 16 KiB a GiB has 65,000 objects, and an index of over 10 MB that each backup writes again |
| A hash for each few KiB, as rsync has | It needs no read of the old chunk. But the hashes are a second object for each chunk, or megabytes of index |
| The replica sends what its newer tables hold | The only one whose *time* follows the changed bytes. But a compaction forgets which pairs are new, so it needs one of the others behind it |
| The command compares the page with the old chunk, and keeps one patch of all changes since that was whole | After heavy writing the patch is large, and one more write stores it again. That is the same problem |
| **The same, with a chain of patches, each under half the size of the one before** | Chosen. A chunk has at most six, and the whole chunk is only the chain's first link |

Nodes and their formats are unchanged. The manifest's format is now 2, so that an older build neither restores a chunk without its patches, nor prunes them.

## What it gains and costs

With one group of 7 on 32 cores, at 30,000 writes a second, in three runs:

| backup | MiB added | seconds | with whole chunks, in an earlier series |
|---|---|---|---|
| 7 s after the first began | 106, 111, 111 | 4.5, 4.9, 4.7 | 1 GiB in 6.2 s |
| 6 s after that | 178, 179, 177 | 4.7, 4.8, 4.4 | 1 GiB in 5.5 s |
| the next, at 5 writes a second | 0.2, 0.2, 3.6 | 3.5, 3.5, 3.7 | |

The third takes in the second's patches. The last takes as long as reading everything, probably since compactions had renamed the tables.

- Each changed chunk is read back from the place. That checks it too: one that is damaged is stored whole.
- A restore fetches up to seven objects for a chunk. That cost was not measured.
- Overwritten and deleted values stay in the place until their chunk is stored whole.
