# S4117: an instance that had missed two migrations never woke

**Found by** a model that tested classes on real processes, and had written none of the code.

**How it showed.** Each migration needed about half of a handler's fuel. An instance that had slept through both rejected every call.

**The cause.** All missed migrations shared one transaction and its fuel, and were undone together.

**The fix.** Each is a handler of its own, and is committed. The message is put back meanwhile, as after a run that was cut short.

**What it costs.** A migration stays done if the message that woke it is rejected. Waking takes one more step for each migration. An upgrade's trial is still one transaction, in which each migration has its own fuel and bytes, but all share the limit of calls.

**The tests.** `TestEachMigrationOfAnInstanceHasAHandlersLimitsAndStaysDone` in `host`.
