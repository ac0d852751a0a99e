# S1125: the pipelines of a dead machine shut their token's new clients out

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** A machine with 200 Go clients vanished. Their successors were refused for 2 to 4 minutes, since a token may have 256 pipelines.

**The cause.** Only the gateway sends heartbeats, and those always fit the socket's buffer. So a pipeline lasted until the kernel gave up.

**The fix.** On Linux the kernel is told to give up after 30 s without an acknowledgement. That is the time that a write already had.

**The test.** `TestThePipelineOfAClientThatHasVanishedIsClosed`, in `gateway`.
