# L1000: late mounts left a second replica under the mount point

**How it showed.** Each machine mounted its disk some seconds after its node had started. They were rebooted in turn, and later together. The group then answered from an old state, and lost those calls when the disks came.

**The cause.** A replica took the empty mount point for a wiped disk, and filled it. [L802's fix](L802-disk-mounted-late.md) made it change to the real disk, and left that copy whole. At the joint start a majority opened such copies.

**The fix** ([`node/replica.go`](../internal/node/replica.go)). When its own disk takes the place of a folder that it had found empty, a node renames that folder's log through the handle that it still has.
Doing so to every displaced folder was weighed. But a disk that is mounted by mistake on all machines would then cost a group its real logs.

**What is left.** A node that ends before the mount comes can't know, and neither does one whose `log` alone is mounted late. Those copies are old disks, of which a group tolerates only a minority. `RequiresMountsFor=` prevents them.

**The test.** `TestAMountPointThatWasFilledKeepsNoLogOnceTheDiskIsThere`, in `node`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
