# P1013: a paced move outlived its dead source for minutes

**How it showed.** A move with `--rate 4KiB` was still copying 100 s after its whole source had been killed. D29 promises an abort after 30 s.

**The cause** was [the fix for copies that wait](P801-a-copy-that-waits-is-aborted.md). A copy counted as alive until its rate had paid for the last page, and nothing asked the source meanwhile.

**The fix** ([`replica/observations.go`](../../internal/replica/observations.go)). It counts so only while the source's leader answers. **It costs** a probe every few seconds.

**The test.** `TestAPacedMoveIsAbortedWhenItsSourceIsDown`, in `sim`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
