# P2071: calls waited behind a burst of acknowledgements

**Found by** a model that attacked [P1941's fix](P1941-acknowledgements-took-half-of-a-rate.md) and had written none of it, on real processes.

**How it showed.** A Go client made 17 calls a second, with a rate of 20. One group was paused for 21 s, and then gave 300 sessions their replies of 5 kB. Calls to a healthy group then waited for up to 25 s.

**The cause.** The client wrote all 300 acknowledgements at once. They have a rate of their own, but a pipeline is read in order.

**The fix.** Acknowledgements have a window, as calls do. The rest wait in the client, oldest first.

| the healthy group's longest call, in one run each | before | after | before, with small replies |
|---|---|---|---|
| it is called throughout | 13.9 s | 1.0 s | 4 ms |
| it is called only after the pause | 25.2 s | 14.1 s | 14.2 s |

In the second row the connection brings no outcome, so the client leaves it. Its resends on the next count toward the rate, and [are never held](P1529-calls-expire-while-held-for-a-rate.md).

**Another option.** The gateway could refuse acknowledgements beyond their rate, as it does over HTTP. But the client would send them all again every 2 s, and only one second's worth would pass each time.

**What it costs.** Calls can overtake acknowledgements. Those still go at their full rate.

**The test.** `TestACallDoesNotWaitForABurstOfAcknowledgements`, in `client`.
