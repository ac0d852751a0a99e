# S1204: a node refused what a wipe had left

Nothing was lost. It is what [S231](S231-a-folder-wiped-under-its-replica.md) had left.

**Found by** the developer who fixed that, by reasoning.

**The cause.** A replica makes a table while its folder is being emptied, and is killed before it notices. The table has no mark beside it, so the next start took it for an old build's data.

That is rare: a replica makes no file once its folders are gone. In 31 wipes under load, each followed by a kill within 0.3 s, no file was left and no start was refused.

**Tried, and not kept.** A folder with nothing but tables counted as empty. But then so does any unknown folder with such files, as one that is still being copied.

**The fix** ([`node/wiped.go`](../../internal/node/wiped.go)). The node's folder has a note of the data folder's inode and time of birth. A start takes that very folder without its marks, and marks it again, if no log or state in it could be opened.
One that could is still refused, since it may be another group's.

The note first had the device's number, which a boot may change. That is now used only where no time of birth is known, as on other systems than Linux.
Ext4 and btrfs date their root only to the second, so there the note has the file system's id too. That id alone would not do: on XFS it is the device's number.

**What it costs.** An empty file in the node's folder.

**The test.** `TestANodeStartsOnTheTableThatAWipeHasLeft` (`node`) fails without the fix. It used to remove the data folder itself, but a wipe that leaves a file can't do that.
`TestWhatAWipeHasLeftIsKnownUnderAnotherDeviceNumber` fails with the first note, on ext4 and on XFS.
