# P45: a node whose disk hung never ended on SIGTERM

**How it showed.** A run of `TestAGroupIsSafeToRetireOnlyIfItsLogConfirmsThat` left its four nodes behind, and one of them ignored SIGTERM. That test delays one replica's flushes by an hour.
With such a flush under way, a replica was still there 3 minutes after the signal. Why the test didn't remove its nodes is not known: its clean-up kills them, but doesn't run if the test's own process is ended.

**The cause.** A clean stop waits for every function that is running, and had no bound. A node that finds itself replaced or retired stops in the same way.

**The fix.** A node that has not stopped after 20 s ends with an error, which is a crash like any other. A gateway needs 13 s at most.

Nothing else was slow: a replica without a majority, one whose peers were paused, one that had never had a leader, and one that had just been retired took 0.1 to 1.1 s. A gateway with an open call to a group that was down took 5 s,
and one that had given notice to a load balancer 8 s.

**The test.** `TestANodeWhoseDiskHangsEndsWhenItIsToldTo`, in `internal/testing/e2e`.

**What it costs.** Nothing. A thread that the kernel holds in a write can still outlast its process's exit.

**Found by** a developer, in the way that is told above.
