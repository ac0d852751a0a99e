# S2910: an outage was taken for a slow follower, and calls were refused

A group that has lost its majority is down, and gateways hold its calls until it is back. But for a short while calls were refused as `overloaded` instead, also those of clients that ask for very little. No release had this.

**Found by** the check from outside, in CI: five probes were refused as its fault `forget-votes` ended.

**The cause.** A leader that hears a restarted follower leads on for 3 s, though that follower doesn't count yet. It was missing replicas, and its next entry waited for the others, so it told the gateways that it was [strained](../a-weak-majority.md).
That run's logs were not kept. The cause was read from its times, and the simulation then refused calls in the same situation.

A test of scripts on real processes had calls refused too, with at most 240 under way, while replicas were killed, wiped and restarted. Which fault it was is not known. A needed follower that replays for two seconds does that in the simulation.

**The fix.** A leader is strained only while a majority counts. And a gateway heeds that only while it has 2,048 calls open, since refusals help only where calls pile up.

**The tests.** `sim`: `TestALeaderThatLacksAMajorityHasNoCallRefused` and `TestAFewCallsThatWaitForANeededFollowerAreNotRefused`. The scenarios that expect refusals make a hundredth of a busy group's calls, and now have a hundredth of that limit.
