# S4123: a module that 4810e2f4 had stored became invalid

**Found by** a model that tested the release 409739d9 on real processes, and had written none of the code.

**How it showed.** One function, which was never called, stacked 1,100,000 operands. The rollout from 4810e2f4 was refused with only the module's hash, and after a restore the service rejected every call.

**The cause.** With our own compiler a frame began to count the operands' depth, and a frame of over 8 MiB refused the whole module.

**The fix** (`rewrite/function.go`). A function that is too large only by that count gets a body that fails with `call stack too deep`. The rest of the module runs. A rehearsal now names a service whose module it can't load.

**What is left.** 4810e2f4 could enter such a function, and this build can't. A running grid of 4810e2f4 goes by way of 409739d9, which still refuses the module: upgrade or delete that service first, or restore a backup with this build.

**The test.** `TestAFunctionWithMoreOperandsThanAFrameHoldsIsTooDeepOnlyIfItIsCalled`.
