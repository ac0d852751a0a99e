# L981: a rollback kept what a lost entry had called verified

**How it showed.** By reading, and then in a unit test. No loss was seen.

**The cause.** `applier.logged` rises with entries that are not yet committed, and outlived the state. The index was truly verified. But as leader the replica could make it stable while no entry of the log said so, which a catch-up relies on.

**The fix.** It is dropped with the state, as at a restart. That costs nothing.

**The test.** `replica`: `TestARollbackForgetsWhatTheLostEntryCalledVerified`.

**Found by** a model that tested replication and had written none of the code.
