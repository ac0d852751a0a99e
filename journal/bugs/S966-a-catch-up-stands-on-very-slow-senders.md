# S966: a catch-up stood still while its senders were very slow

Nothing was lost.

**Found by** whoever ran the check from outside. On a very loaded machine, [a catch-up stood for 81 s, and a copy for 32 s](../runs-of-the-outside-check.md#two-stalls-that-are-unexplained).

**The causes.** The simulation shows three, with senders whose every step takes 12 s. That those two stalls had the same causes is not known.

- A sender queued every fetch. The receiver gave each up after 4 s at most, so the queue grew without end, and all answers came too late.
- Only pages made the receiver more patient, and a sender's first answers are refusals.
- A sender forgot how far its state was verified when no fetch had come for 10 s. Each fetch had it look that up again, and was told to come back.

**The fix.** A sender keeps only each reader's newest fetch (`transfer/inbox.go`), and remembers what is verified. A receiver times all answers of each sender, waits twice as long for a very slow one, and keeps to it while it gets a page ready (`transfer/link.go`).
An earlier attempt mended only the second cause, and still got no page. Nor did the first two together.

**What it costs.** A sender that has lately taken over 2 s, and then falls silent, is given up after 8 s, where it was 4 at most. After a series of ever slower answers that can grow to 80 s.
A sender must still get to each fetch within an image's lease, which is 40 s.

**The tests.** `sim`: `TestACatchUpAdvancesHoweverSlowItsSendersAre`, `TestACatchUpKeepsToOneOfManySlowSenders` and `TestACopyEndsHoweverSlowItsSendersAre`.
