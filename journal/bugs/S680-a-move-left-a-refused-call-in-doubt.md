# S680: a move left a refused call in doubt

**How it showed.** `TestFreshCallsRunOnceAmongTheStampsThatAServiceHasForgotten` failed once. While its service moved, and with no fault, a new client's first call was told `expired`. That run took about 5 s longer than others.

**The cause.** A move carries the attempts in its service's queue to the next owner. The gateway believes only groups to which it has sent a call, so it dropped an answer that overtook the last owner's word of the move.
For an outcome that is harmless, since a resend gets it again. But an attempt is turned away only once. So that one stayed open, and when the resend was refused too, the call waited 6 s and ended in doubt.
A call in doubt [may not change its era](../eras.md). A `gap`, or a refusal for a quota, was put off and made a `timeout` in the same way.

| what to do with a refusal from a group that is not known to own the service | |
|---|---|
| believe it, if it names an open attempt | not built. Attempts are numbered in order, so one stolen key could have a call that ran reported as refused |
| take the resend's refusal for both | not built. The first attempt may have been held, or have run and been forgotten |
| **keep it until the service's owner names that group** | chosen: [`carried.go`](../../internal/gateway/router/carried.go) |

**The tests.** `TestAMoveLeavesNoCallInDoubtThatTheNextOwnerHasTurnedAway` and `TestARefusalCountsOnlyIfTheServiceMovesToItsGroup`. The seeds missed it because a call may always end in doubt among their faults.
A copy of the test on real processes that moves its service again and again failed so at its second move, and at its eighth.

**That test had a race of its own.** It set the clocks right as soon as it had filled the service with marks, which go one by one. So only 20 to 65 s of stamps were forgotten, or less, and a slow run outlasted those. It now waits for five minutes of them.
