# P4327: `sdktest` and a grid differed on abandoning a class's replies, and on going back

**Found by** a model that tested the SDK on real processes, and had written none of the code.

**How it showed.** `Abandon` with a class's name ended nothing. After going back, an idle instance failed with `unknown method`.

**The cause.** `Abandon` compared whole addresses, and `DeployClass` only replaced the code.

**The fix.** `Abandon` takes a class. Migrations follow the grid's rules. In place of a hash, code is known by its handlers' names and their lines of source.
To take a migration back whenever the new code lacks it was rejected: no test could then notice code that has dropped one too early.

**The tests.** `TestSDKTestMigratesAsTheModelDoes` in `e2e`, and `TestAbandonTakesAClass` in `sdktest`.
