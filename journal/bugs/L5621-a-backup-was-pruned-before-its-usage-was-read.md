# L5621: a schedule pruned the backup before `revive` had read the usage from it

**Found by** a model that tested the clients and commands and had written none of the code.

**How it showed.** `backup --every 2s --keep 1` ran while the operator thought about the clocks. The deleted services' usage was lost for good.

**The cause.** `revive` took its mark off the backup once the services were loaded, which was no longer its last use of it.

**The fix.** The mark goes once the usage is back. If that fails it stays, as for any run that is cut short.

**The test.** `TestABackupIsNotPrunedBeforeARevivalHasReadItsUsage`, in `e2e`.
