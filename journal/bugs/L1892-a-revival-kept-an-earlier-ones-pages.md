# L1892: a revival kept the pages of an earlier one

**Found by** a model that looked for [L1890's](L1890-two-revivals-loaded-different-backups.md) mistake elsewhere, in the simulation.

**How it showed.** A service moved while it was half loaded, as it does from a full group. The destination was lost before the move had ended. The second revival's backup lacked a key that had been loaded, so the digest never matched.
By reading, timers of the first backup would have stayed unnoticed.

**The cause.** The service was [revived from its source's copy](L828-revive-discarded-a-sources-final-copy.md), and the rest was loaded on top.

**The fix.** If that copy was still awaiting its backup, the service begins empty. The copy is freed like any other.

**What it costs.** Nothing: the command sends all pages again anyway.

**The test.** `TestARevivalKeepsNoPagesOfOneThatWasLostInAMove`, in `sim`. `TestADryRunSaysThatAMovingServiceMayGoBackToTheBackup`, in `cli`, holds what `revive` says of such a service.
