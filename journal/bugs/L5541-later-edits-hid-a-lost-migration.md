# L5541: later edits hid a lost migration

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** If over 32 edits followed a migration that a whole revival had lost, new code skipped it unasked. It was seen once.

**The cause.** The loss was concluded from rows, and the registry keeps 32.

**The fix.** [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) the plan after every whole revival, whatever the rows show.

**The test** is `TestNeitherLaterEditsNorOnePartitionsUpgradeHideALoss` in `registry`.
