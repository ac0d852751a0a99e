# P5663: going back one release is refused after an old move or a mended upgrade

**Open.** **Found by** a model that tested migrations and had written none of the code.

**How it shows.** Under 409739d9, one partition was moved over 32 upgrades ago, or had an upgrade that the others didn't. After the rollout, going back one release is refused until it has `--in-force`. No data is harmed.

**The cause.** The registry takes the previous module's plan from the rows only if all partitions' rows show the same upgrades.

**Why it is open.** To compare fewer rows is to infer more, and [such inferences](../migrations-by-recorded-facts.md#where-no-record-states-the-plan) have spoiled data. No fix was tried.

**The test** is `TestGoingBackOneReleaseAsksNothingAfterAMend` in `registry`.
