# P1464: `node --init` refused a mounted `log` or `state`

**How it showed.** With an empty mount at either, `--init` said that the data folder was not empty.

**The cause.** `isEmpty` counted the empty mount points. So a start before `--init` also used up the founder's permit. And a founding removed both folders, and renamed a restored state into its place. Neither works on a mount.

**The fix.** An empty `log` or `state` is no data. A founding empties them, and copies a restored state straight in. Its mark already says that whatever it leaves is unfinished. That costs nothing.

**The test.** `TestAReplicaIsFoundedOnEmptyMounts`, in `node`, fails without the fix.

**Found by** a model that tested S1240's fix and had written none of the code, on real processes.
