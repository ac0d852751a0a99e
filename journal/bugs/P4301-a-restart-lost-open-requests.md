# P4301: a planned restart of the gateways lost or repeated requests that took over 2 s

Fixed for restarts, and open for rollouts.

**Found by** a model that tested requests to the outside on real processes, and had written none of the code.

**How it showed.** With a server that answered in 5 s, all 20 `AtMostOnce` requests were `Lost` after 18 s, and the 20 others were sent twice.

**The cause.** A gateway that stopped waited 2 s for its requests, and said nothing of the rest.

**The fix.** It waits up to 13 s, beside its notice and [with its port open](S5381-a-slow-request-kept-a-gateway-shut.md), and then reports those with `AtMostOnce` that are left. So a stop may take longer, and a local grid now allows it the 20 s that the manual does.

**What is left.** A request that outlasts the wait is still repeated or `Lost`. In a rollout the wait is still 2 s, and 1.5 s for a stand-in: groups that have switched formats don't hear the old program, and its calls wait for the new one. To mend that, the old process would have to hand its results to the new.

**The tests** are `TestASenderThatStopsReportsTheRequestsThatItCannotWaitFor` in `egress`, and `TestARestartOfAGatewayWaitsForItsRequests` in `e2e`. `TestARolloutLosesNoOpenRequest` (`e2e`, slow) shows what is left, and is expected to fail.
