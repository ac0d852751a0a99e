# P4318: finishing many staged moves was slower than not staging them

**Found by** a model that tested moves and had written none of the code, on real processes.

**How it showed.** 1,500 services of about 100 bytes were staged. 45 s after the order to finish, 326 had moved. Without staging all move in 2 s.

**The cause.** A staged move is a copy with files of its own, however small its service. Each has to be fetched once more, landed and verified, and each verification lists all the store's tables. That listing was 38% of a destination replica's time.

**The fix.** An order of over 32 moves drops the staged copies of services of up to 128 KiB, and moves those through the logs. All 1,500 took 2 s. Staging them still costs what it did, and larger copies are finished as before. See [the decision](../moves-that-send-nothing.md).

**The test.** `TestALargeOrderMovesTinyServicesWithoutTheirStagedCopies`, in `registry`.
