# S1420: a large call from TypeScript never left a gateway that was paused

**The cause.** [S1122's fix](S1122-slow-transfers-were-aborted.md) asked `/healthz` once, and that one answer gave the body all of its time.

**The fix.** It asks again and again, and each answer only ends one silence. That costs up to one small request a second.

**The test.** `pausedInABody` of `TestTheTypeScriptClientAgainstAModel`, in `client`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
