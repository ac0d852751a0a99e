# L822: calls ran after their revived caller had been told `Lost`

**How it showed.** A revived payer was told `Lost` for 990 calls. Its payee had a backlog, and ran 911 of them afterwards.

**The cause.** A revival turned each call that was open in the backup into a `Lost` outcome, and never asked the callee.

**The fix.** Those calls stay open, and the resume sends the usual inquiry (`host/retire.go`). It waits behind the calls in the callee's mailbox. The callee answers with the outcomes that it still has, and with `Lost` for the others, which it drops if they still come.
It never rejects one as not run, since the lost incarnation may have let it forget its record. A new call names no call of the lost incarnation as its predecessor, so it can't be given up with those.

**What else was tried.** Dropping all calls of a lost incarnation would discard accepted calls that the backup has already debited.
The first version lost an outcome that came before the resume: a waiting service rejected it, and a reject ends an outcome. It is now kept, as after a failed handler.

**What it costs.** The revived service waits for its callee, and before a `Lost` for every live group, like any other caller. It may get a true outcome where it got `Lost`.

**The tests.** `host`: `TestARevivedCallerHearsOfItsOpenCallsOnlyFromTheirCallee`, `TestCallsFromBeforeTheirCallersRevivalAreLostAndNeverRun`. The model of inquiries now revives either end.

**Found by** a model that tested backups and had written none of the code.
