# P3151: `move` called a freeze 0 s long that it didn't know

A service was moved off a group that was waiting for a throttled follower. The command ended with `the longest freeze was 0s`.

**Found by** a model that tested a strained group on real processes, and had written none of the code.

**The cause.** A move is done when its destination has settled. The source reports the freeze by a message of its own, which a slow one sends later. The summary took the missing figure for zero, and so left out the freezes that are likely to be longest.

**The fix.** It names the longest freeze only if all are known, and otherwise says that a source has yet to report. `meridian moves` shows the figure once it has come.

**The test.** `TestAnOrderNamesItsLongestFreezeOnlyIfAllAreKnown`, in `internal/cli`.
