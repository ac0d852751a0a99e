# S1122: the TypeScript client aborted transfers that were advancing

**Found by** a model that tested clients and had written none of the code, on real processes.


**How it showed.** Eight replies of 1 MB over 4 Mbit/s all ended as `outcome_unknown` after 30 s. Plain `fetch` got them in 17 s.

**The cause.** Each attempt had a fixed time, and the next began at the first byte.

**The fix.** A reply is read as a stream, and is given up only after a silence. `fetch` doesn't show how far a body has come. So a body of over 16 KB gets a second for each 16 KB, if its gateway answers `/healthz` meanwhile. The call's timeout bounds both.

**What it costs.** One small request beside a large one that is slow. If a proxy sends that to another gateway, a large call waits longer for a paused one.

**The tests.** `slowReply` and `slowBody` of `TestTheTypeScriptClientAgainstAModel`, in `client`.
