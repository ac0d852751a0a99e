# S1581: a TypeScript call was refused for a wait of a second

No answer was wrong.

**Found by** a model that tested clients and had written none of the code, as a suspicion. `TestEveryKindOfCallerGetsTheOutcomesOfItsAcceptedCalls` shows it on starved cores.

**How it showed.** Calls with a timeout of three minutes were refused as `overloaded`, in a burst that was a few seconds of work.

**The cause.** The client gives its first attempt 2 s, so that it soon leaves a silent gateway. The gateway took that for the caller's whole time, and refuses what would not begin within half of that.

**The fix.** The client also sends the time that it has left, as `Meridian-Patience`. The pipeline has always had that field. In a backlog the request ends at its timeout as `outcome_unknown`, but the call keeps its place, and the resend joins it.
A call that has been told `busy` has lost its place. The client now goes on resending such a call if it is then told `overloaded`.

**What failed.** At first the gateway judged a call by its patience, and still dropped it at its timeout. A burst's queue then emptied after 2 s, and the resends filled it again, which looked like a flood.
With three copies of the test and four spinning programs on two cores, 6 runs of 9 failed before any fix, and 3 of 12 with that one.

**What it costs.** Each request of a call that waits counts toward its token's calls in flight until the call ends. A client with several gateways may leave the call waiting in each.
A call that waits for over 2 s and then runs out of time ends as `outcome_unknown`, where it used to be refused at once.

**The tests.** `TestAPatientCallKeepsItsPlaceInABacklogAfterItsRequestHasEnded`, in `internal/gateway`. The scenarios `backlog` and `resentBurst` of `TestTheTypeScriptClientAgainstAModel`, in `client`.
