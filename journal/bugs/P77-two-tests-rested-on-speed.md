# P77: tests on real processes that rested on the machine's speed

**How it showed.** With ten tests of `internal/testing/e2e` at once on four cores, beside two other packages, four failed.

**The causes.**

- `TestTheDiskOfAnotherGroupDoesNotOverwriteAGroup` waited for a log of under 1 MiB, and made one call each time that it looked. Only whole segments are cut, so that took 590 entries, or
  three looks a second. And it was true only for the next 200 calls.
- Three tests of provisioned grids had no answer to a deploy in a minute. Each of their nodes compiled the module for itself. And where Linux shares the processors by session,
  each node of a detached grid gets as much as all other processes of the tests together.

**The fix.** The first fills the segment with large calls, and waits for something that stays true: that the log is shorter than those. The provisioned nodes of a test share their
compiled modules. CI runs at most twelve slow tests of a package at once, where it was one for each core.

**The tests.** Those four. What they demand is as it was.

**What it costs.** Nothing.

**Found by** a developer, in the way that is told above.
