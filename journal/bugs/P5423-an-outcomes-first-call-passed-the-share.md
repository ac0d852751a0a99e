# P5423: an instance passed its share by its outcomes' first calls

**Found by** a model that attacked [P4311's fix](P4311-an-instance-passes-its-share-through-outcomes.md), and had written none of the code. 409739d9 has it too.

**How it showed.** An instance made 7,000 small calls, and each outcome made one with a context of 3 KB. It came to hold 4,542 of those, and its idle neighbours got `ErrNoRoom`.

**The cause.** An outcome's first call was exempt from its instance's bound, whatever its size.

**A fix was undone, so it is open.** That exempted a first call only if it was no larger than the one that had ended. It stopped partitions ([S5460](S5460-outcomes-kept-each-other-waiting.md)), which is worse.
The next try must take outcomes that await a retry out of the account's total too, as `hasRoom` does, and count them by instance.

**The test,** `TestOutcomesWhoseFirstCallsAreLargerLeaveRoomForOtherInstances` in `host`, is expected to fail.
