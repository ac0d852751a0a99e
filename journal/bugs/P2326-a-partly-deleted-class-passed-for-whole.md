# P2326: a class that was partly deleted passed for a whole one

**Found by** a model that interrupted deploys and deletions of classes on real processes.

**How it showed.** `delete --class` was interrupted after 75 of 1,024 partitions. `deploy` then advised upgrading the class, and `upgrade --class` reported success, though some instances were gone for good.

**The fix.** Both say that it is partly deleted, and to delete the rest. Repeating the deletion has always worked.

An interrupted deploy needed nothing. It was cut at five moments, and with a group paused: the class then had all of its partitions or none, and could be deployed, called or deleted.

**The tests.** `TestWhatAClassRefuses` and `TestAClassThroughItsLife`.
