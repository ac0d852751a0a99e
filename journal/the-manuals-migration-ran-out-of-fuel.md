# The manual's migration ran out of fuel

**How it showed.** The example in migrations.md failed on 600 tiny keys, in a service that had once stored a value of 1 MB.

**The cause.** Such a service pays about 130,000 for each key that it reads, writes or deletes. A batch of 500 renames then needs twice a message's fuel.

**The fix.** The example's batch is 200 keys, which fits at the highest prices. It takes more batches.

**The test.** `TestABatchOfTheManualsMigrationFitsItsFuelAtTheHighestPrices` builds the page's code.

**Found by** a model that tested services and had written none of the code.
