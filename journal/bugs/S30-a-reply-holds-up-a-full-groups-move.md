# S30: one reply keeps a very full group from giving a service to its sender

**How it shows.** A group has less than half of its reserve left, and another group owes it the outcome of a call. A move to that group is aborted after 30 s, with nothing copied.
Without the outcome the same move is done. Nothing is lost, and deletes and moves to other groups are not held up by it.

**The cause.** S4's fix leaves a slice with an outcome in its stream, since an outcome may never be dropped. All that the destination says of the move is behind it.

**The fix.** A lower rank for outcomes would only move the point at which this happens. But all that a source needs from its destination is `Ready`, which depends on no other message and may come twice. So a leader whose
acknowledgement is overdue repeats its unacknowledged `Ready`s in each poll, and a leader that has refused a slice for lack of space logs them ([`replica/ahead.go`](../../internal/replica/ahead.go)). The outcome waits as before.

**The tests.** `TestAFullGroupGivesAServiceToAGroupThatOwesItAReply` and `TestAFullGroupGivesServicesToAGroupThatHasMuchWaitingForIt` (`sim`).

**What it costs.** A byte in each frame of slices, and one reading of the slices that are overdue. Each step of such a move waits for a poll. It changes the protocol's version and `entryFormat`.

**Attacked.** It held. In 150 seeds of `TestStepsThatWentAheadOfCancelledMovesDoNoHarm` (`sim`) moves were cancelled and begun again among power cuts, and every `Ready` came again in its place. Without the fix both of its stories fail.

**Found by** a developer, in the way that is told above.
