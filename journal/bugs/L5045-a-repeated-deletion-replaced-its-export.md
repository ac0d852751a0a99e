# L5045: a repeated `delete --export` replaced the file for which the first then deleted the service

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** An account held 100, and its group was cut off from the registry. `delete --export` saved 100, and timed out. A call made it 70, and a second run saved that and said "The service goes on".
Another call made it 100, the link healed, and the first deletion went through. The only copy held 70.

**The cause.** The deletion waits for the owner with no timeout, and compares only digests. Nothing tied it to the file.

**The fix.** The registry refuses an export while such a deletion waits, and says to keep the file. It also notes when each export begins, and refuses a delayed deletion that a later export has overtaken.

Having the owner refuse after any call, even one that only reads, would need neither. But no service with readers could then be deleted.

**The test** is `TestNoExportComesBetweenAnotherAndItsDeletion` in `registry`.
