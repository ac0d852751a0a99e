# S56: requests for a checkpoint crowded out the entries

**How it showed.** `TestAMinorityThatGoesWrongAlikeGivesNoWrongAnswer` began to fail when other fixes changed its course. Three replicas had given up their states, the other four were very slow, and the group never answered again.

**The cause.** A replica with no state asks for a checkpoint every 10 ms, and each request put two tasks on its peer's machine lane. Those came faster than that lane worked, so it never got to the entries.
Since [L32](L32-a-diverged-replica-is-believed.md) the checkpoint waits for a majority to apply them.

**The fix.** Requests are gathered, and at most one task waits for them (`wishFor`, in `replica/checkpoint.go`).

**The test.** That story, unchanged. It also passed with 40 other seeds.

**What it costs.** Nothing.

**Attacked,** by reading only. No wish is lost between the lanes. A wish for index 0 would have got a task of its own each time. Nothing makes one, since each caller asks for more than some checkpoint has, so that queue could not grow.
It now shares the one task too (`replica`: `TestWishesForCheckpointsShareOneTask`).

**Attacked again,** with [S95](S95-a-catch-up-left-the-peer-that-was-about-to-serve.md). It held in those 90 stories, in which half of the replicas that had a state were slow.

**Found by** a developer, in the way that is told above.
