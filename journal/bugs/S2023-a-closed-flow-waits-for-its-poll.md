# S2023: after `close` or a long outage, a Go session waits for its long poll

Fixed in part. No answer is wrong. It is what was left of [S814](S814-an-outage-beside-a-long-poll-shuts-a-session-out.md).

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** A session had a deferred reply of 30 minutes open. Its service was closed while two calls overlapped, and opened again. Or its gateway was paused for 320 s with one call in doubt.
All of its later calls to that service were then held until their timeouts, and refused as `unavailable`.

**The cause.** Both close the flow, which must go on under a new name. It waited for all its numbered calls to end, so that none could be overtaken.

**The fix.** A call can't be overtaken once it has had its turn, and a later call's reply shows that. If that is so of all its numbered calls, the next sweep gives the held calls to a new flow (`bypass`, in `client/holes.go`).

**What it costs.** The service keeps one more session while the poll lasts.

**What is left.** If no call behind the poll has had a reply, the flow still waits. A timeout with a route is no proof: a service also gives that for a call which only waits for a lower number.
A proof needs a new kind of answer from the service, or a withdrawal that probes the next number. The second would fill the hole that keeps stray attempts from running. Neither was built.

**The tests.** `TestAClosedFlowDoesNotWaitForAPollThatHasBegun`, in `client`, holds the fix, and the client's model checks the order. `TestAClosedFlowDoesNotWaitForAPollThatNoReplyHasFollowed` is expected to fail.
