# S827: `drain` never ends if the first group is full

**Found by** a model that tested moves and had written none of the code.

**How it showed.** A drained group's deleted service was ordered to group 0, whose disks were full, about 240 times in a minute. The command said only that it was waiting.

**The cause.** The registry always chose the first open group, and the command never saw those aborts.

**The fix.** The registry notes each group to which such a move was aborted, and tries the next. When all have failed, `drain` fails with the last reason, and the next `drain` begins again. A dead group's heir copies nothing, so that choice stays.

**What it costs.** With only one other group, one aborted move of a deleted service fails the command, as that of a living one does.

**The test.** `TestADrainOffersADeletedServiceToEachGroupAndThenSaysWhyNoneTookIt` in `registry`.
