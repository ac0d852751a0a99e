# S1610: an import could check one file and send another

**Found by** a model that tested the operator's tools and had written none of the code, by reading. It was not shown on real processes.

**The cause.** `import` opened its file twice. If an export replaced that in between, the new service got pages that could never match its digest, and its address was used up.

**The fix.** The file is opened once. That costs nothing.

**The test.** `TestAnImportSendsTheFileThatItHasChecked`, in `cli`.
