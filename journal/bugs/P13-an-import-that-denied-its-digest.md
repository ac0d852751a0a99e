# P13: an import that had succeeded said that its digest was wrong

**How it showed.** By following the runbook with a group down. The imported service took calls at once, while the command waited for that group
([L21](L21-deployed-address-is-unknown.md)). After 20 s it ended with "what was imported doesn't match the digest". An operator who believed that would have
deleted a sound service, with its newest writes.

**The cause.** The command sends the digest again when it has no answer. A service that was open compared it with its present state, which one write changes.
A lost answer could always do that, and the wait for every group made it the usual case.

**The fix.** A service that is open says so, and that it has changed since. The gateway then waits for the groups as it did for the first copy. The command takes that
for a success if it has filled the service itself, and the answer is to a resend. An import that is run again later is told that the service has changed.

**The test.** `TestAnImportWhoseServiceTakesCallsWhileItWaitsSucceeds`, in `internal/testing/e2e`.

**What it costs.** Nothing. One rejection has a new text (`entryFormat`).

**Attacked.** It was only read, and nothing was found.

**Found by** a developer, in the way that is told above.
