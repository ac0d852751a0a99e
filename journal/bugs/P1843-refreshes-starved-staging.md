# P1843: staging thousands of small services crawled, and was aborted

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** One order staged 4,000 empty services, with the whole grid on one core. Staging slowed until it stood still at 854, and after 232 s
508 moves had been aborted: "waited 30s for the replicas of group 1 to copy the state".

**The causes** were isolated with counters in the puller.

1. Staged copies of one size were fetched in the order of their moves, so refreshes went before first copies. [P802](P802-staged-copies-starve-ordered-ones.md) allows 32 refreshes a second,
   and a replica that manages fewer rounds than that did nothing else. In one span of 10 s the three replicas took 818 refreshes and no first copy.
2. A copy that waits behind others is reported as held back, which puts off its timeout ([P801](P801-a-copy-that-waits-is-aborted.md)). `run` said that it waited until now, and `noteWait` read the clock again
   and found that time past. So on a real clock no such copy was reported, staged or not. The simulation's clock stands still within a function, so it couldn't show this.
3. Each page cost a pass over all copies, and each first copy a status that lists them all.

A wrong guess was that fetches timed out while their pages waited for the puller's lane. The counters showed no timeout and no late page.

**The fix.**

1. Refreshes take no place from first copies, and while there are such, at most four refreshes run. The one that has waited longest is the next. The two kinds share a rate equally by bytes.
   Putting all first copies before refreshes was rejected: a long staging would let every other copy go stale.
2. `noteWait` takes its caller's reading of the clock.
3. The staged copies' pages that have come together share one pass and one status.

The same order then had 3,052 staged after 311 s, with no standstill and no abort.

**What it costs.** While a staging goes on, other staged copies may be refreshed less often, and one that is finished then needs one more round first.
Staging a small service still takes far longer than moving it, and more so the more are staged.

**The tests.** `TestEveryStagedCopyHasItsTurnThoughRefreshesAreAlwaysDue`, `TestACopyBehindOthersIsHeldBackOnAClockThatRuns` and `TestStagedPagesThatComeTogetherShareARunAndAReport` in `transfer`.
