# S831: a frozen file system silenced the whole replica

**How it showed.** Under `fsfreeze` a replica at first named its disk. Within two minutes `/healthz` and `/metrics` stopped answering too.

**The cause.** The log called `io_submit` as a raw system call, on the [wrong guess](../cost-of-an-entry.md) that it never blocks for long. Go can't stop a goroutine in such a call, so the next collection stopped all others and waited.

**The fix.** It is an ordinary system call. The rule that avoided asynchronous writes for 10 s after a slow one has gone.

**The test.** `TestAFlushThatHangsLeavesItsProcessRunning`, in `internal/storage/wal`, with the tag `slow`. It needs root.

**What it costs.** The scheduler is told of each submission, and may hand the processor on if that is slow.

**Found by** a model that tested disks and had written none of the code.
