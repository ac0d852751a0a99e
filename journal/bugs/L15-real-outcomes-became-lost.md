# L15: retiring a dead group turned real outcomes into `Lost`

**How it showed.** An empty group was retired as dead. A bank whose refund waited for disk space was told `Lost` instead, and lost the money. So were five calls
whose replies were safe in their caller's old owner, which had yet to forward them.

**The cause.** A callee answers an inquiry with `Lost` whenever it has already sent the outcome, and the first outcome to be handled won. `Lost` needs no write, and
takes the newest route.

**The fix.** An outcome that has come ends its call at once, even if its handler must wait ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)). And `Lost` is now only a
doubt, until the grid has been flushed twice with the caller in one place ([`host/doubts.go`](../../internal/statemachine/host/doubts.go) has the argument).
One flush before the inquiries would not do: a move that commits afterwards opens a new way to overtake.

A deleted service also answered `Lost` for calls that it knew it had not run. Now only one that was on the dead group does.

**The tests.** `TestAnOutcomeThatFullDisksHavePutOffIsNotReplacedByLost`, `TestLostIsBelievedOnlyAfterTwoFlushesInWhichTheRealOutcomeHasNotCome`,
`TestADeletedServiceThatHasItsRecordsRejectsACallThatItHasNotRun` and `TestLostIsDoubtedAgainByACallerThatHasMoved` in `host`; `TestABankWithFullDisksLosesNoRefundWhenAnotherGroupIsRetired`,
`TestRetiringAnEmptyGroupLosesNoOutcomeThatIsBeingForwarded` and `TestRetiringEmptyGroupsLosesNoOutcomeOfServicesThatKeepMoving` in `sim`.

**What it costs.** A caller hears `Lost` only once the registry and every live group have answered, so it waits while any is down; `status` names them. Rejects don't wait. A flush
puts all that waits on each stream, so senders don't take turns for that moment. There are new messages and saved state: `entryFormat`, `savedFormat` and the protocol's version.

**Attacked.** It held. The test of twins ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)) retires empty groups while services move and outcomes overflow, and no caller was told
`Lost`. No test showed that a flush waits for an overflow; now `TestAFlushWaitsForAnOverflowThatFollowsItsService` does.

**Found by** the independent reviews of `f65167d`.
