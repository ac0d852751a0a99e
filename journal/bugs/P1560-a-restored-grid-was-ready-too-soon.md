# P1560: `restore` said ready before the modules were compiled

**Who found it.** A model that ran [the tests on busy cores](../strict-checks.md), and a second that read its changes.

**How it showed.** A restored grid's first call timed out after 30 s, in 3 of 10 restores. `status` said that it waited for the compiler.

**Cause.** A backup has no compiled code, and a replica is ready without it.

**Fix.** `restore` compiles the services' modules into a local grid's cache, during the minute that it has to wait anyway. If that fails it warns and goes on, since the nodes can compile them too.
Nodes on other machines still compile for themselves. For those, `restore` only writes folders.

Polling `status` after the start was rejected. It counts only services that have work, and the compiling would come on top of the minute.

**What it costs.** No service of a local grid starts until all modules are compiled. At 2 s each and four at a time, over 120 Go modules would outlast the minute.

**Test.** `TestBackupsInAFolder` in `e2e` looks into the cache as soon as `restore` returns.
