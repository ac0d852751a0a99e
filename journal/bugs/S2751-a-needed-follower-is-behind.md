# S2751: a group stands until a follower that it comes to need has caught up

Open. No answer is wrong.

**Found by** runs with three of seven replicas killed, on separate machines and in `weak-majority`.

**How it shows.** On eight groups, one stood for 3 s. With a follower that had a tenth of its time, it was 7 s. Calls are refused after the first second, but the earlier ones wait.

**The cause.** A majority must run each entry. A slow follower may be 2 s behind, or twice as long as its last delta took, and replays slowly. Its peers can save no later state than they have, since none is verified without it.

**What a fix needs** is a far cheaper delta for the follower: see [what was tried](../a-needed-follower.md).

**The test.** `TestAFollowerThatIsBehindWhenItIsNeededCostsUnderTwoSeconds` (`sim`) is expected to fail.
