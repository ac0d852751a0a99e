# S830: a replica whose state was a mount of its own never healed

**How it showed.** One table was cut short. Each opening ended with `rename data/state data/state.damaged: device or resource busy`.

**The cause.** A state or a log was set aside by renaming its folder. A mount can't be renamed, and nothing can be renamed out of it.

**The fix.** Package `aside` does all setting aside. If the system refuses the rename, it gathers the files in a folder inside the mount, and then gives that the usual name. Each opening first finishes
a gathering that a crash has interrupted, since a log with half of its files would overwrite the rest.

**The tests.** `TestAReplicaHealsThoughItsFoldersAreMounts`, in `internal/replica`, and `TestAMountIsSetAsideWholeWhereverThatIsInterrupted`, in `internal/storage/aside`.

**What it costs.** Two more `stat` calls at each opening.

**Its free space** is the matter of [S1240](S1240-a-mounted-state-filled-unseen.md).

**Found by** a model that tested disks and had written none of the code.
