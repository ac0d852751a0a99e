# P30: a test's flood was no flood, and the test failed

**How it showed.** On a busy machine `TestAFloodIsRefusedAndLeavesNothingRunning` failed: all 6,000 calls were answered, and none was refused.

**The cause.** The test chose its handler's length from the time that bursts of calls took. If the machine was busier then than afterwards, the handler
was too short, and the service could do more than the 300 calls a second that it was offered.

**The fix.** The test times the handler's chain of multiplications itself, in 2,000 trials of some 50 µs, and takes the fastest. The service can't beat that, so it does
185 calls a second at best, as the test always said. The rate, the duration, the timeout and the demands are unchanged.

**The test** is the one that failed.

**What it costs.** Nothing in the product.

**Margins of fuel.** On a processor 1.8 times as fast, that handler would have run out of fuel. It now has 6 million steps at most, or 64% of its fuel, and the rate rises as much as the calls are shortened. So the
service is offered 1.6 times what it can do on any machine. Two other tests used 96% for 3 million steps, and now do the same steps unrolled, for 32%. The outside check's `hoard` used 94%, most of it to make
a payload to compare with. It still does: a lighter one made the check easier, and [was taken back](../checking-changed-tests.md#the-check-from-outside-once-more).

**Found by** a developer, in the way that is told above.
