# P811: a migration overtook the clients' calls that were waiting

**How it showed.** Of 299 calls that waited when `upgrade --migrate` was given, the new code ran 294. The manual says that a migration takes its turn behind them.

**The cause.** It was posted in the queue of services' messages. Clients' calls have another, and the two get equal time.

**The fix** ([`host/migration.go`](../../internal/statemachine/host/migration.go)). It enters the mailbox once as many clients' calls have left as were waiting. Until then it is kept under a new key of the store. Holding it at the front of its queue would need no key, but would keep outcomes from a service whose clients wait for just those.

**What it costs.** A migration waits for its service's backlog of clients. It still passes calls that can't run yet: those may wait for a group that is down. The manual now says so.

**The test.** `TestAMigrationWaitsForTheClientsCallsBeforeItAndNoLonger`.

**Found by** a model that tested services and had written none of the code, on real processes.
