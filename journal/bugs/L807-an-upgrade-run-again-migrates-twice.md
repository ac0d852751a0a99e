# L807: an upgrade that is run again migrates twice

**Found by** a model that tested the commands and had written none of the code.

**How it showed.** `upgrade --migrate to-cents` timed out while a group was paused, and was run again. It exited with 0, and 5 euros had become 50,000 cents.

**The cause.** Each command draws its own key, and the registry began a migration whether or not the service had just run it.

**The fix.** A service's record lists the migrations that it has run since it got its module. An upgrade that names one of those succeeds, and runs nothing. A list, and not
only the last, so that a script of two migrations can be run again too. Another module or a revival empties it: see [L933](L933-a-revived-service-migrates-twice.md).

A plain `--force` would have brought the bug back for whoever needs it. So `--again` takes a label, and runs once for each.

**What it costs.** A program that ran one migration repeatedly with one module now needs a new label each time. Migrations from before format 26 are not on the list. A build that differs by a byte is another module.

**The test.** `TestAnUpgradeThatIsGivenAgainMigratesOnce` in `registry`.

**The same mistake** was in [`swap`, `replace` and `add-group`](../commands-that-are-run-again.md).
