# S1204: a node refuses what a wipe has left

Open. Nothing is lost. It is what [S231](S231-a-folder-wiped-under-its-replica.md) has left.

**Found by** the developer who fixed that, by reasoning.

**The cause.** A replica makes a table while its folder is being emptied, and is killed before it notices. The table has no mark beside it, so the next start takes it for an old build's data.

That is rare: a replica makes no file once its folders are gone. In 31 wipes under load, each followed by a kill within 0.3 s, no file was left and no start was refused.

**Tried, and not kept.** A folder with nothing but tables counted as empty. The test then passes. But so does any unknown folder with such files, as one that is still being copied,
and `TestAFolderThatIsWipedUnderItsReplicaIsClaimedAgain` forbids that. A stray file of the log would still have to be refused, since it may be another group's.

**The test.** `TestANodeStartsOnTheTableThatAWipeHasLeft` (`node`) is expected to fail.
