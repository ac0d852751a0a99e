# P120: an export failed when its service moved

**How it showed.** An export ended after 0.9 s with "no answer within 1m0s, so the request may or may not take effect: the service doesn't run here".

**The cause.** All pages are read from one pinned image, but for each the replica looked up the service's space in its present table. A service that had left had none, and one that had come back had another.
And the command gave every `unavailable` the words of a request that has been sent again until its time was up, which an export is not.

**The fix.** Each page's bookmark names the space, so only the first needs the table. An export that has begun therefore also outlasts a delete. One that fails says why, and that nothing was saved.

**The tests.** `TestAnExportOutlastsAMoveOfItsService`, in `internal/testing/e2e`, and `TestAnExportThatFailsAtOnceDoesNotSayThatItsTimeWasUp`, in `internal/cli`.

**What it costs.** Up to 10 bytes in each page (the protocol's version, which had been raised since the last release).

**Attacked.** Slow exports of 13 MiB ran under writes, 1,058 moves, deletes, and 22 kills and pauses. All 56 that ended were whole, of one moment, and had every call confirmed before they began; 52 had outlasted a move, 43 two or more, and 25 a delete. Six failed with a plain error, all in the run with faults.

**Found by** a model that had written none of the code, on real processes.
