# H1401: a burst still told a private address from an unused one

**Found by** a model that attacked the fix of [K56](K56-a-private-address-is-told-from-an-unused-one.md), and had written none of the code.

**How it showed.** With the service's group down, 20 to 30 of a stranger's first 60 calls ended as `unavailable`.

**The cause.** Calls that came during the gateway's first lookup stayed in the true service's queue.

**The fix.** They go to the decoy too. Its lookup is newer than they are, so it finds a service that has just been opened. It costs nothing.

**The test.** `TestAStrangersCallThatComesDuringTheFirstLookupIsNotSentToTheOwner` in `router`.
