# P5024: a listener that reads steadily is cut as one that doesn't read

**Found by** a model that tested the clients and had written none of the code.

**How it showed.** A listener read 600 kept events of 16 KB over HTTP/1.1, at one a second. Its stream broke off after about 250, with no `end`, though no two reads were over 0.3 s apart. That was so in 3 runs of 3. At ten a second it got all.

**The cause.** `sweep` in `gateway/listeners.go` takes a write that is blocked for 30 s for a client that doesn't read. But the socket's buffer grows to 4 MB, and the kernel wakes a writer only when about a third of that is free.

**The fix.** A subscription's socket now has `limitUnsent`, which only a pipeline had.

**The test** is `TestAListenersSocketShowsASlowReadersProgress` (`gateway`). It reads that option of the socket, since buffers differ between machines.
