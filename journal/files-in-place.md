# Knowing that the next start will find what is written

**The problem.** A write to an open file succeeds wherever that file has gone. A disk that is [mounted late](bugs/L802-disk-mounted-late.md), or a folder that is [unpacked again](bugs/L803-install-loop-run-again.md), so
left replicas confirming calls on files that no path led to.

| option | why not, or why |
|---|---|
| compare the folder with its path once a second | calls are confirmed in that second, and files of the other disk are overwritten |
| open all files relative to the locked folder (`os.Root`) | it protects the other disk, but the replica then runs on the hidden folder for ever. It needs a check as well |
| **compare at each point where something comes to count** | chosen |

**The choice.** Three checks compare an open file's device and inode with its path's.

- The log checks its segment after each flush, before the flush counts. It also looks at its label, and writes that again if it is not its own.
- The store's manifest is checked after each sync, before a checkpoint counts and the log is cut.
- The file system under a replica checks the data's, the log's and the store's folders before and after each operation by name. So the other disk's files are not overwritten, and a table that is missing there is not taken for damage.

The probes of the disks check too, so an idle replica notices within 2 s, and before `/readyz?disks` is answered. The life then ends, and the next opens whatever the path leads to.

**What it costs.** Two `stat` calls for each flush of the log, and up to six for each operation by name.

**What is left.** A mount in the microseconds between a check and its operation can spoil one file of the other disk, which then counts as damaged and not as old. An older segment or a table that
is replaced is found only when it is read, like any damage.
