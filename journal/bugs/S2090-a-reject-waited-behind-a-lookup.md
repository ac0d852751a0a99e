# S2090: a reject waited behind an address's lookup

**Found by** whoever fixed [S1970](S1970-withdrawals-kept-a-call-from-ending.md), as its price. No release had it.

**How it showed.** A tenant was over its quota of CPU, and a waiting call's handler had named an unknown address. On real processes another client's withdrawal then took 15.1 s, as long as that call.
In a unit test, a very old call was told `expired`, though it never ran.

**The cause.** A lookup knew its calls only as the first so many of the mailbox, so no later call could be put before them.

**The fix** (`lookup.ahead`, in [`host/lookups.go`](../../internal/statemachine/host/lookups.go)). A lookup also counts the calls that have been put before its own, as does one that was held for its predecessor.
If such a call gets a handler after all, the lookup ends, and the registry is asked again. The withdrawal now takes 0.3 s.

To count those calls among the lookup's own would have saved nothing new. But if the quota were raised before their turn, one could be told that a newer address is unknown.

**What it costs.** The count is saved in the high bits of an existing number, which are 0 in format 25. A call that was held, and names an unknown address, may take one more question to the registry.

**The tests.** `TestARejectDoesNotWaitBehindALookup` and `TestALookupDoesNotSpeakForALaterCallThatHasGoneFirst`, in `host`.
