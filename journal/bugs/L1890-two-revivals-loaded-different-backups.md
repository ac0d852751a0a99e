# L1890: two runs of `revive` loaded different backups

**Found by** a model that tried a suspicion about backups, on real processes.

**How it showed.** Two runs for one group began together, with `--id 1` and `--id 2`. Both exited with 0. The registry had recorded backup 2, and the bank had backup 1's total of 5, not 12.
By reading, their pages could also mix: the service would get the timers of both backups, or keys that match neither digest.

**The cause.** A run kept to the recorded backup only if the group was already retired when it began. To retire a retired group succeeds, whatever backup it names.

**The fix.** After the retirement, each run reads which backup the registry has recorded, and stops if that is not its own. That record never changes.

**The same mistake** was in [L1891](L1891-an-earlier-revival-loaded-a-later-one.md) and [L1892](L1892-a-revival-kept-an-earlier-ones-pages.md). It is not in `import`: an address belongs to one export's digest and module from its creation,
and a service that is open takes no page. `TestTwoImportsAtOnceDoNotMix` passed before any change.

**A revival that is spoiled already.** An earlier release, or an operator's own calls of `$revive`, may have left keys that the backup lacks. The service then stays closed, and gives no wrong answer.
We first thought that it could only be deleted, and imported at a new address. But a closed service can move, and every revival begins empty. So it is moved to a group of its own, which is then given up, and it is revived
from the same backup, at its own address. `revive` now points to [those steps](../../docs/runbook.md#a-revival-that-doesnt-match-its-digest), where it used to say only "Run this again".
They also healed a grid of a3ed2929 that had been given a stray key, both with that release and after a rollout.
A step that empties the service where it is would spare that group. It was not built: a late copy of such a step could empty what another run is loading.

**What it costs.** One read of the registry.

**The tests.** `TestOnlyOneOfTwoRevivalsLoadsItsBackup` and `TestASpoiledRevivalIsHealedAtItsOwnAddress`, in `e2e`.
