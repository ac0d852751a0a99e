# L1622: after `replace` a log's number was given again

**How it showed.** Each replica was replaced on its own host, with an empty disk mounted over its old data. After a joint reboot with late mounts, the group answered about 70 calls from the old logs, and then disowned the right ones.

**The cause.** A replacement has a new node's folder, so the numbers of [L1461's fix](L1461-two-logs-with-one-number.md) began again at 1.

**The fix.** The node's generation is the high part of each new number. That costs nothing.

**The test.** `TestAReplacementsLogSupersedesItsPredecessors`, in `wal`, fails without the fix.

**Found by** a model that attacked L1461's fix and had written none of the code, on real processes.
