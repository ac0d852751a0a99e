# P5423: an instance passed its share by its outcomes' first calls

**Found by** a model that attacked [P4311's fix](P4311-an-instance-passes-its-share-through-outcomes.md), and had written none of the code. 409739d9 has it too.

**How it showed.** An instance made 7,000 small calls, and each outcome made one with a context of 3 KB. It came to hold 4,542 of those, and its idle neighbours got `ErrNoRoom`.

**The cause.** An outcome's first call was exempt from its instance's bound, whatever its size.

**The fix.** It is exempt only if it is no larger than the call that has ended. A larger one has the bound of an outcome's further calls. Outcomes that await a retry don't count against it, or they could keep each other waiting for ever. This changes an entry's effect, in format 28.

**Tested by** `TestOutcomesWhoseFirstCallsAreLargerLeaveRoomForOtherInstances` in `host`.
