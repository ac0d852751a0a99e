# S1146: a full S3 server stopped a revival

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**How it showed.** A full SeaweedFS answers a write with status 500. `revive` tried for 100 s to mark its backup, and failed, though it could read that.

**The cause.** It went on without a mark only after four known errors.

**The fix.** `revive` and `restore` share one rule: if the mark isn't written within 20 s, for whatever reason, they warn and go on.

**What it costs.** After a passing fault too, the operator has to stop whatever prunes. A schedule doesn't prune during a revival, since no backup succeeds then.

**The test.** `TestABackupCanBeUsedWhateverKeepsItsMarkFromBeingWritten` in `cli`.
