# L1021: an import that was repeated after `revive` ran under later code

**How it showed.** A service was imported and migrated after the last backup, and its group was lost. After `revive` and a second `import`, the new code read the unmigrated data.

**The cause.** [L823's fix](L823-revive-opened-an-unfinished-import.md) leaves such a service waiting for its import, with its last module. A repeated import didn't compare that with the export's.

**The fix** ([`registry/deploy.go`](../../internal/statemachine/registry/deploy.go)) refuses it, and names the module to go back to. **It costs** the operator one more `upgrade`.

**The test.** `TestARevivedImportDoesNotGoOnUnderOtherCode`, in `registry`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
