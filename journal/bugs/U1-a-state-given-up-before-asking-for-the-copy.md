# U1: a replica gave up its state before it had asked its peers for a copy

**How it showed.** [An experiment](../runtime-settings.md) changed the timing of `TestALoneHolderGivesItsPeersTheCopy`, and a replica began a catch-up that it did not need.

**The cause.** A replica may ask everybody for a copy in vain before the commit. At the takeover its puller forgets that, and asks again. But that happens on another lane, and until then the control lane acted on the old verdict.
An earlier fix had added the forgetting, and left this race.

**No data was at stake.** A state is given up only if the takeover is stable, a majority is in touch, and one of them has a newer state on disk (`Replica.outdated`). The race skipped none of those. It cost a whole catch-up in place of one copy.

**The fix.** The control lane ignores the puller's verdict until the puller has heard of the takeover.

**The test.** `sim`: `TestAReplicaAsksItsPeersAgainBeforeItGivesUpItsState`, which holds that lane still.

**Found by** a developer, in the way that is told above.
