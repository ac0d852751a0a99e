# S4115: a migration that waited for its tenant's quota blocked moves and drains

**Found by** a model that tested tenants on real processes, and had written none of the code.

**How it showed.** A tenant with a small quota and a long backlog gave a migration. All 20 moves in a minute were refused, and so was a drain.

**The cause.** The registry refused every order until the owner had answered, and the migration waited at the end of the mailbox.

**The fix.** An operator's order is accepted, and the registry has the owner withdraw the migration. The move stays queued until the owner has answered, one way or the other, so it never overlaps a migration. The autopilot and staging still wait.
To refuse the order and only withdraw was rejected, since a tenant could give the next migration before the next order. To move the migration with the mailbox would need both modules at both ends, and an answer from either.

**What it costs.** The tenant's upgrade is refused, and must be given again. A staged copy of that service is made afresh.

**The tests.** `TestAMoveWaitsOnlyForTheOwnerToWithdrawOrRunAMigration` in `registry`, and `TestAMigrationThatHasNotBegunIsWithdrawn` in `host`. The model in `model/migrations_test.go` has the withdrawal.
`TestARowOrAMoveCannotUndoAMigrationThatTheRegistryHasNotHeardOf` demanded the refusal. It now demands that the move doesn't begin before the answer, and is done after it.
