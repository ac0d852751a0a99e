# L5602: a lost upgrade could not be repeated, and the way on dropped the next

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** A migration first ran with a label, and a lost upgrade had named it without. Its repeat was refused. `--skip-lost` then gave up a later migration too, which all 20 instances skipped.

**The cause.** What was owed was compared by exact run, and the plan had the labelled one.

**The fix.** Nothing is owed any more, and `--skip-lost` is gone. [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) the plan with each repeat.

**The test** is `TestALostUpgradeWithALabelCanBeRepeated` in `registry`.
