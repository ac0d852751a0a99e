# P165: the first moments of a great flood are admitted, and time out

**How it shows.** A service on two starved cores could do 100 to 500 calls a second, and was offered over 20,000. The gateway admitted 28,000 and 68,000 in the 2 to 4 s before its first refusal, and 16,980 and 56,639 ended as `timeout`, not as `overloaded`.
D58 promises that what would wait too long is refused at once. On six cores the same load had no timeout. No answer was wrong.

`TestAFloodIsRefusedAndLeavesNothingRunning` has failed in what looks like the same way, three times, on cores that were shared with other loads: it had 273 to 343 unknown outcomes, which is about the first second's calls.

**The cause,** by reading. A gateway knows a service's speed only from its answers, and sends all that comes until those show a wait. A call that has been sent may run, so it can no longer be refused.

**The fix.** At the end of an entry, a group turns back the newest clients' calls that would wait for over 2 s. The gateway then knows that they have not run, and refuses those that
have no chance. A first window for every service would have cost each burst to a fast service some round trips, and not helped when a fast service turns slow. See [admission by delay](../admission-by-delay.md).

**The tests** are `TestTheFirstMomentsOfAGreatFloodAreRefusedToo`, in `internal/gateway/router`, whose scripted group now turns calls back too, and `TestTheClientsCallsThatWouldWaitVeryLongAreTurnedBack`, in the host.

**Found by** a model that had written none of the code, in the check of the promises.
