# P1800: a staged copy let a migration overtake the calls that were waiting

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** Of about 300 calls that waited for a service with a staged copy, the new code ran 284 and 289.

**The cause.** [P811's fix](P811-a-migration-overtook-clients.md) holds no migration back for a service that is leaving. A staged one looked like that.

**The fix.** It holds the migration back for that too. The host's other tests of "leaving" were read, and are right for a staged copy. **It costs** what P811's fix does.

**The test.** `TestAMigrationWaitsForTheClientsCallsThoughItsServiceHasAStagedCopy`, in `host`.
