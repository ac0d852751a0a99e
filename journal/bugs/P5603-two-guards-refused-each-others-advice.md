# P5603: two guards refused each other's advice

**Found by** a model that tested migrations and had written none of the code.

**How it showed.** A rerun that a revival had lost was refused, since a bad migration was out of force. Giving that one first was refused, since the rerun was owed.

**The cause.** Each guard could be answered only by other upgrades, which the other guard checked.

**The fix.** [The operator states](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) the plan, and that answers both.

**The test** is `TestALostUpgradeWithALabelCanBeRepeated` in `registry`.
