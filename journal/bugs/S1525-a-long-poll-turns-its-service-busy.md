# S1525: a long poll in a Go session turns its service `busy`

Fixed in part.

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** A session had a deferred reply open, and made further calls to that service. After 128 MiB of replies, the service took no more calls from that subject.

**The cause.** An acknowledgement covers all lower numbers, so nothing behind an open call can be acknowledged.

**The fix** (`setAside`, in `client/ack.go`). The session goes on under a new name once 1 MiB waits behind a call that is a second old, or 16 MiB behind any.
It does so only when a later outcome shows that every open call has had its turn. So the order holds.

**What it costs.** One more session's record at the service each time.

**What is left.** A session whose calls always overlap has no such moment. It would have to pause, or the protocol would have to acknowledge ranges. Neither was built. Very many open polls can also pin 1 MiB each.

**The tests** are in `client`. `TestALongPollPinsFewOfTheRepliesBehindIt` holds the fix. `TestALongPollPinsFewRepliesThoughCallsAlwaysOverlap` is expected to fail.
