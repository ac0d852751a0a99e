# P823: services' logs were lost after a few elections

**How it showed.** After each replica had been deposed once, `meridian logs` said that the group had restarted, and its lines were gone.

**The cause.** A deposed leader usually goes back to its checkpoint. That loads a new host, whose book of logs was empty.

**The fix** ([`host/logs.go`](../../internal/statemachine/host/logs.go)). The new host takes over the old book, without the records after the checkpoint. Its replay makes those anew. A replica that fetches a peer's state still begins with none, since it never ran the entries between.

**What it costs.** Nothing.

**The tests.** `TestARollbackKeepsTheLinesFromBeforeItsCheckpoint`, and `TestADeposedLeaderKeepsItsServicesLogs` in the simulation.

**Found by** a model that tested services and had written none of the code, on real processes.
