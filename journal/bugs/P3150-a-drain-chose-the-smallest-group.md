# P3150: a drain put services on a group of one, beside groups of three

A grid had three groups of 3, an idle group of 1, and a group of 5. `drain` of the last sent two of its three services to the group of 1, where one lost disk loses their data.
It warned of that, but only as it gave the order. `move --busiest` chose in the same way. No release had groups of different sizes.

**Found by** a model that tested the autopilot and drains on real processes, and had written none of the code.

**The cause.** The plan asked for a group that was no smaller than the source. If there was none it dropped that demand altogether, and took the coolest group of any size.

**The fix.** It lowers the demand one size at a time, so a service goes to the largest group that can hold it, even if that is busier. A revival already chose by size.

**The test.** `TestAServiceThatMustGoToASmallerGroupGoesToTheLargestThatCanHoldIt`, in `internal/gateway/balance`.
