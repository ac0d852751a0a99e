# S1301: a module could stay unloaded until the leader changed

**Found by** a model that read the code and had written none of it. It has been shown only in a unit test.


**The cause.** A leader says once that a module is compiled, and forgets that when the group no longer asks. If one entry took that word, unloaded the module for another, and asked for it again, the leader saw no change. Its services would wait, and so would all modules that take turns.

**The fix** ([`replica/modules.go`](../../internal/replica/modules.go)). If the group still asks after `CompiledAgain`, the leader says it again. So that case costs 10 s.

**The test.** `TestALeaderSaysAgainThatAModuleIsCompiledIfTheGroupStillWaitsForIt`, in `replica`.
