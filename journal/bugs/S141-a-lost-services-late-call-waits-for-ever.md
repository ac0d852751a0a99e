# S141: a late call of a service that was lost with its group waited for ever

**How it showed.** In wide seed 6, built with a mutant that only changed its course. A minute after all faults had ended, a group still held two calls, and said that their callers' earlier calls had not arrived.
It would have said so, and kept their memory, for good. Their caller was deleted, so nobody waited for them.

**The cause.** When a dead group is retired, the calls of its deleted services that wait for an earlier one are dropped, since the earlier one may be lost and nobody is left to inquire. That was done once.
A call that was still in a mailbox, or that the callee's former group passed on afterwards, began to wait then.

**The fix** (`host/retire.go`). The table remembers which services were lost, and such a call is dropped whenever it comes.

A group that was added after the retirement wasn't told, though a callee could bring such a call to it. The registry now saves the list (its `stateFormat`), and tells it too (the story `a-dead-group`).

**The test.** `host`: `TestALateCallOfALostServiceDoesNotWaitForEver`, which fails without the fix.

**What it costs.** A byte in each row of a group's table (`savedFormat`), and an entry may do otherwise (`entryFormat`).

**Attacked.** Broken, and mended: it dropped calls that were only out of order ([L155](L155-a-lost-services-calls-are-dropped.md)). They are now dropped once the grid has been flushed.

**Found by** a developer, in the way that is told above.
