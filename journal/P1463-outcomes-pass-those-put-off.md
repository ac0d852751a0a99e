# P1463: later outcomes pass those that full disks have put off

**How it shows.** When space is freed, new outcomes run among the kept ones: 360, 361, 1049, 362. None is lost or runs twice.

**The cause.** Kept outcomes take turns with the mailbox.

**Open.** No fix has been tried. A new outcome could be kept too, while any waits for space.

**The test,** which is expected to fail, is `TestNoOutcomePassesThoseThatFullDisksHavePutOff`, in `host`.

**Found by** a model that attacked the fixes for disks and had written none of the code, on real processes.
