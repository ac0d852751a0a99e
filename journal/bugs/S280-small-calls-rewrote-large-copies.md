# S280: on full disks every small call rewrote all the copies that its caller lacked

**How it showed.** Two callees had 13 MB of outcomes held up in a group that was down, and their own disks were full. Each caller made two small calls a second. In under 20 s the state grew by 55 MiB, and the group had no quorum
until it was given space. Nothing was lost.

**The cause.** A callee asks its caller which outcomes it lacks ([P14](P14-where-the-documents-promised-less.md), W6). The places of its copies have no gaps, so each copy that was still needed was written anew at the back.
There it counted as not yet asked about, so on full disks the next outcome asked again.

**The fix.** A copy that is needed stays where it is ([`host/calls/retained.go`](../../internal/statemachine/host/calls/retained.go)). One that isn't goes from the front or the back, or the last copy takes its place. So an answer writes at most one copy for each that it drops.
On full disks no copy of over 8 KiB is moved into a smaller one's place: that one waits for a later answer. Only counting the moved copies as asked was not built, since every tenth call would still have rewritten them all.

**The test.** `TestSmallCallsOnFullDisksDoNotRewriteTheCopiesThatTheirCallerLacks`, in `internal/statemachine/host`, counts the bytes that are written, and then asks for each copy. Under the finder's calls the state no longer grows, the reserve stays whole, and reads are answered.

**What it costs.** Each answer still reads the copies that are needed. An answer that takes several steps now says how far it has come, in one more field. That changes the protocol, `entryFormat` and `savedFormat`, which had all been raised since the last release.

**Attacked.** The fix held. `TestNoAnswerAboutCopiesLosesOrDoublesOneThatIsNeeded` gives answers late, twice, out of order and in many steps, among restarts and disks that fill and empty. Exactly the needed copies remained, and were counted rightly.
On real processes two stripped callees, with 26 MiB of the reserve left, took a burst of calls and then 20 s of small ones. The state didn't grow, reads were answered, and all 40 outcomes that had been held up arrived in the end.
In 150 seeds of a build that asked more often and looked at one copy a step, only one half-done answer was seen to cross a move or a burial, so that case rests mostly on reading: a copy is dropped for its number, never for its place.

**Found by** a model that had written none of the code, on real processes.
