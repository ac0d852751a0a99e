# L5120: a delta could replace a copy that had just been finished

**Found by** a model that read the code of deltas, and had written none of it. It was not seen on real processes.

**How it would show.** A follower finishes a move's copy and reports that, just after it has accepted a peer's offer. The peer lacks the copy, so the delta deletes it. The move may be committed with one holder fewer than it counted.

**The cause.** The follower compared its copies with the offer only when that came, while its machine and its puller still ran.

**The fix.** It compares them again once both have stopped.

**The test.** `catchup`: `TestACopyThatIsFinishedJustAfterAnOfferIsKept`.
