# P1103: `delete --export` deleted a service that had been upgraded meanwhile

**Found by** a model that tested the core and had written none of the code, on real processes.

**The cause.** [L821's check](L821-the-example-of-delete-loses-calls.md) compared only the keys, so the file had the old code.

**The fix.** The owner compares the module too. The command takes its hash from the file, which it so reads once more before it deletes.

**The test.** `TestAnExportedServiceIsDeletedOnlyIfTheExportHasAllOfIt`, in `host`.
