# S4101: a small module took all the memory of replicas that use wazero

**Found by** a model that tested the release 409739d9 on real processes, and had written none of the code.

**How it showed.** A valid module of 280 KB kept 14,000 operands across 14,000 branches. A gateway with our compiler accepted it. Replicas with wazero ran out of memory, and again at each restart.

**The cause.** The gateway measured only its own compiler, and replicas compiled with no bound. wazero's memory grows with values times blocks, and the rewriter's limits count only locals.

**The fix** has three parts.

- A gateway also tries wazero on a module in which some function's instructions, times the values that it may hold, exceed 8 million (`rewrite.IsIntricate`). Ordinary code is below that, and is checked as quickly as before.
  A limit in the rewriter was rejected, since it would make stored modules invalid, as in [S4123](S4123-a-stored-module-became-invalid.md).
- A replica compiles in [a child](../compiling-apart.md) with 2 GiB. If that fails, the replica goes on, reports that it lacks the module, and tries again after 10 s.
- A compiler's failure is no longer `ErrInvalidModule`, except in the gateway's check. That error becomes a call's outcome, and a replica with the other compiler would have run the call.
  Both compilers now share one validation, which comes first.

**What is left.** A follower that alone can't compile a module stops at the first entry that runs it, and is opened again until it can.

**The tests.** `TestACheckRefusesWhatOnlyTheOtherCompilerCannotTake` and `TestOnlyWhatEveryMachineRefusesIsAnInvalidModule` (`sandbox`), and `TestACompilerThatFailsStopsNoReplicaAndIsTriedAgain` (`sim`).
