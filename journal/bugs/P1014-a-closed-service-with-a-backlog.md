# P1014: a closed service with a slow backlog couldn't be moved

**How it showed.** Its move was aborted after 30 s, with a reason that named its writes.

**The cause** was [S1011's fix](S1011-a-closed-services-move-cuts-a-stream.md). It held the freeze back by the size of the whole mailbox, though the clients' calls were tiny.

**The fix** ([`host/held.go`](../../internal/statemachine/host/departure/held.go)). Those calls are copied first, and only their own size counts. **What is left:** if they are over 128 KiB and can't run for 25 s, the move is aborted, and says why.

**The test.** `TestAClosedServicesCallsAreCopiedBeforeItsBacklog`, in `host`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
