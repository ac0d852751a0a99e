# S1460: with a small cache, a leader whose store was slow no longer gave way

**How it showed.** With a cache of 96 MiB or less, a caller waited for 45 s of a minute, and `status` said `healthy`.

**The cause.** After [S965's fix](S965-calls-wait-for-a-slow-checkpoint.md), dearer writes kept the store from ever being behind. Only that counted against a leader.

**The fix.** The time in which its own store makes writes dearer counts too. It costs nothing.

**The test.** `TestALeaderGivesWayOnlyIfItsStoreAloneHoldsWritersUp`, in `sim`.

**Found by** a model that attacked the fixes for disks and had written none of the code, on real processes.
