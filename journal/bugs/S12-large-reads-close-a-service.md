# S12: one batch of large reads closed a service for 5 minutes

**How it showed.** One session pipelined 160 reads of 1 MiB and took every reply. After 128 the service served nobody, for 5 minutes.

**The cause.** A service that keeps 128 MiB of outcomes takes no call, and an acknowledgement travelled only on a call that was taken.

**The fix.** An acknowledgement has a record of its own: a call whose number is the one that it acknowledges, with no method and no stamp, so that it can never run. The router never
refuses it, and lets it pass a queue that stands. The service drops the outcomes, and so answers `expired`. The Go client sends one when a flow has had 1 MiB of replies, or 4 KiB and is idle, begins again or is closed, and repeats it until it is confirmed.

**The tests.** `TestOneBatchOfLargeReadsDoesNotCloseAServiceForMinutes`, on real processes; `TestALargeReplyIsAcknowledgedUntilTheServiceHasDroppedIt`, `TestAClientAcknowledgesAsItIsClosed`.

**What it costs.** Up to four small records a second for a flow of large replies. The service may still be closed for the quarter of a second until the client's next sweep. The host's `entryFormat` changes. The
pipeline's version doesn't: an older gateway calls the record malformed, and the client then drops it. Plain HTTP has no such record, and a client that dies acknowledges nothing.

**Attacked.** The random test of [L29](L29-a-step-of-the-clients-clock.md) has acknowledgements too, and checks that no call takes a number that one has had. It fails if one number too many is acknowledged.
Half a million acknowledgements from a hostile client stalled nobody. It held.

**Found by** the independent reviews of `f65167d`.
