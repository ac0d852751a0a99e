# S5460: a partition's outcomes kept each other waiting

**Found by** a model that attacked the fixes on real processes, and had written none of the code. 409739d9 doesn't have it.

**How it showed.** Other services' open calls had shrunk a partition's share. Each of its 7,466 outcomes made one call of 20 KB, and none took effect in 56 s.

**The cause,** by reading. [P5423](P5423-an-outcomes-first-call-passed-the-share.md)'s fix bounded an outcome's first call, and the bound counted the outcomes that awaited a retry.

**The fix.** That fix is undone.

**The test** is `TestOutcomesWhoseFirstCallsAreLargerDoNotKeepEachOtherWaiting` in `host`. With that fix put back, none of its 144 outcomes takes effect.
