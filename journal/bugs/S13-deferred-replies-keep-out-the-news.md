# S13: deferred replies kept out the call that would give them

**How it showed.** With 32,479 clients waiting for news, the call that brought the news was told `busy`, until all of them had been told "no reply".

**The cause.** Each ticket, also a service's, counted as 4 KiB of saved outcomes, and at the limit of those every client's call was refused.

**The fix.** Only clients' tickets count, against the second 128 MiB, and that is checked in `Defer`. So the call that would wait is rejected, and no other.

**The test.** `TestDeferredRepliesDoNotKeepOutTheCallThatWouldGiveThem`.

**What it costs.** A service's 32,769th waiting client is rejected, where it was told `busy`. `entryFormat` changes.

**Attacked.** The test of twins ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)) found a deadlock. Many subjects together may put off three times as many replies as one, and those promises alone
then left no room for any large reply. Such replies are tried again, and their tickets wait for that, so nothing ever made room. Promises now count for 128 MiB at most
(`TestRepliesThatArePutOffDoNotKeepEachOtherFromBeingGiven`). With that many, large replies can take the total to 512 MiB.
A later reading of the last mend, with no run, found nothing.

**Found by** the independent reviews of `f65167d`.
