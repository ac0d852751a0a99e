# S14: outcomes that waited for disk space stopped all reads

**How it showed.** On full disks, nine outcomes of 1 MiB for one service made the group answer every client with `busy`, until the operator freed space.

**The cause.** Such outcomes were parked among the group's waiting messages. Every checkpoint holds those, so on full disks clients are refused once they take an eighth of the reserve.

**The fix.** They are kept in their service's own space, and written once ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)).

**The test.** `TestOutcomesThatFullDisksHavePutOffDoNotStopANeighboursReads`.

**What it costs.** Their bodies are written though the disks are full, and are charged to the credit. [L17](L17-replies-that-were-changed.md) says what keeps them few.

**Attacked.** It held, in the test of twins ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)) and on real processes with full disks and 400 kept outcomes.

**Found by** the independent reviews of `f65167d`.
