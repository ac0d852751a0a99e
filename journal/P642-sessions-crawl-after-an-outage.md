# P642: after an outage, sessions with many calls in flight crawl

Open. No answer is wrong.

**How it showed.** In [the last check from outside](runs-of-the-outside-check.md#the-runs-of-fb27ab3b), a call ended 148 s after `restart-two`. No new heavy calls were made meanwhile.
For over two minutes those sessions got about 10 replies a second, and up to 2,600 refusals, as `overloaded` or `gap`. Each has 192 calls in flight over HTTP, and resends a refused one within 200 ms.

**My wrong guess** was [P100](P100-a-backlog-on-few-cores-outlasts-ten-seconds.md), since the cores and the disk were full. But it was worse with those two scenarios alone, on a tmpfs, where quiet services beside them were refused too.

**One cause** is probably the fix of [H550](H550-every-call-claims-to-be-old.md). A call for which accepted ones wait had always been let in. That became a claim, of which a subject that has overdrawn has one at a time.
Presumably an outage's backlog makes an honest subject overdraw, and its accepted calls then wait for the refused ones. That loop was not traced.

These are the seconds of the slowest call after `restart-loaded` and `restart-two`, in single runs on 4 cores of a busy machine, and a tmpfs. The limit is 30. Seed 7302 also had the drill `overload`.

| build | seed 7301 | 7302 |
|---|---|---|
| `610bd599`, before that fix | 14, 24 | 57, 87 |
| `fb27ab3b` | 180, over 150 | |
| that, with every claim honoured | 16, 22 | |
| with no bound on calls that come out of order | 13, 16 | 56, 81 |
| with none on those for which a higher number waits | 15, 24 | 25, 26, and 39 after the last fault |

After the first column I took that fix for the whole cause. The second shows that the crawl is older, and that runs differ widely. The rest of the cause is not known.

The last row is a change of one line. Its price is that a client which sends a high number first can flood below it again. To limit how far ahead that number may be might serve both, and was not built.

**The test.** `TestACallForWhichAnAcceptedOneWaitsIsLetInThoughItsSubjectHasOverdrawn` (`router`) is expected to fail. It shows that one cause only.
