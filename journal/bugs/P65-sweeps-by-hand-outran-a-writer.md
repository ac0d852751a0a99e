# P65: a test's sweeps outran the connection's first writer

**How it showed.** `TestAnIdleConnectionStaysUpAndIsThenClosedQuietly` failed once in CI: "it never happened that the ping was read". Six copies at once on four cores,
800 runs each, showed it three times.

**The cause** is in the test. It sweeps by hand, 30 times in a few microseconds, and took each ping to be written by the sweep itself. But the goroutine that had written the first frame
could still hold the connection, and then pings are queued for it. A failing run that logged this had four in the queue when the other end sent a ping of its own. The writer woke and sent them, which rightly
counts as the answer and clears `owed`. The test was polling for that flag, and had missed it. With a sleep of 0.5 ms in the writer, 4 runs of 20 failed. The transport did nothing wrong.

**The fix.** `sweepTogether` first waits until neither end has a writer. From then on only the test's goroutine writes or clears a flag, so what it waits for stays true.

**The test** demands all that it did. It passed 4,800 runs in the same crowd, and 20 of 20 with that sleep. It still fails every time if no pong is sent, if an unused connection is never closed, or if closing it is reported as a loss.

**What it costs.** Nothing.

**Found by** CI.
