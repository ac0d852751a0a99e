# L270: a call that never ran could end as `Lost`

**How it showed.** After a dead group is retired, a callee rejects the calls that an inquiry names and that it has not run. Asked again about such a call, it said `Lost`. If the reject had been destroyed with a second group, the caller was told that.

**The cause.** Every outcome leaves a copy with its callee, except that this reject was sent directly. The inquiry also raises the number of the last call that has run, so the call then looked like one whose copy had gone.

**The fix.** The reject is given like any other outcome. The caller's record is made first, since the copies belong to it. No other outcome is sent without a copy, but for `Lost` itself.

**The test.** `TestARejectThatAnInquiryGaveIsGivenAgain`, in `internal/statemachine/host`. `TestTheCopiesForACallerWhoseCallsWereSkippedAreFreed` now finds two copies where it found one, and still that all are freed.

**What it costs.** About 80 bytes for each such call, until its caller has the reject. It changes what an entry does (`entryFormat`, which had been raised since the last release).

**Attacked.** Twice, 307 calls waited in a group that died and was retired; callee and caller were then restarted and moved, and a second dead group was retired. Each call had one outcome, and none was `Lost`. The fix's own case, a reject destroyed with the second group, was only read and run as its unit test. `TestTheCopiesForACallerWhoseCallsWereSkippedAreFreed` is as strict as before: one exact count went from 1 to 2, for the new copy, and every check that all are freed is unchanged.

**Found by** a model that had written none of the code, by reading.
