# S1203: a whole group waits for the compiler

Open. No answer is wrong.

**Found by** a model that read [the manual](../../docs/sizing.md#compiled-code), which gives it as a limit.

**The cause.** A majority has restarted without its compiled code. Each must run the entries since its checkpoint again, in order and to the same hashes. So no new call runs until every module of those entries is compiled.

**No fix was built.** An entry can't be replayed in part, since its hash covers all services. The engine's interpreter could stand in, but it [allows another depth of calls](L27-a-machines-trouble-became-an-outcome.md),
so a replay could diverge. A wait is the safer fault.

**The test.** `TestAServiceDoesNotWaitForTheCompilingOfANeighboursModule` (`sim`) is expected to fail.
