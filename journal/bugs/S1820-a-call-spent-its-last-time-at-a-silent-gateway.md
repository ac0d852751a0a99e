# S1820: a browser's call spent its last 16 s at a silent gateway

**Found by** a model that tested the clients and had written none of the code, with Chromium and real processes.

**How it showed.** A reply was deferred for 15 s, and one of two gateways was paused after 8 s. The call ended as `outcome_unknown` after 31 s, though the other gateway could have given the reply.

**The cause.** The TypeScript client let an attempt take all of the time that was left, if its gateway had answered earlier in that call.

**The fix.** No attempt takes over half of what is left, until that is 4 s.

**What it costs.** A call that waits for all of its 30 s makes about three more requests.

**The test.** The scenario `pausedLater` of `TestTheTypeScriptClientAgainstAModel`, in `client`.
