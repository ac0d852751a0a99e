# S4118: a misspelt migration was half applied, and blocked the right upgrade

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** Seven of eight partitions took the misspelt name. Every later upgrade then failed for it.

**The cause.** A partition with no instance listed a migration untried, and its list became the model for the others.

**The fix.** The command begins with a partition that has an instance, and a name enters the registry's history only when a trial has passed. A partition with no instance runs the migration on no data, undoes that, and refuses only `unknown method`.

**What is left.** A class with no instance at all accepts a misspelt name if its module doesn't use those words, which the ABI gives and both SDKs use.

**The tests.** `TestAPartitionWithNoInstanceRefusesAMigrationThatItsCodeLacks` in `host`, and `TestAGridMigratesAsTheModelDoes` in `e2e`.
