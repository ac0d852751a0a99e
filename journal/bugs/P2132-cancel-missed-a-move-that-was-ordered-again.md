# P2132: `cancel` succeeded for a move that a rollout ordered again

**Found by** a model that tested the operator's tools and had written none of the code, by reading. Another showed it on real processes.

**How it showed.** A rollout aborted move 2, and ordered it again as move 4. `cancel --order 2` printed "aborted" and exited with 0, while the service went on moving. So did a `cancel` between the abort and the new order.

**The cause.** Cancelling an aborted move succeeds and changes nothing, and the registry doesn't know which order takes its place.

**The fix.** `cancel` fails for a move that a rollout has aborted, and says to cancel the new one. `move --back` failed already.
Carrying the cancellation over was rejected: the registry runs the earlier build then, and keeps it only as a line of its audit trail, which names the first few moves.

**What it costs.** `cancel` also fails for such a move that was paused, or whose successor has been cancelled. The API's `Cancel`, and a3ed2929's command, still only show the move with the reason for its abort.

**The test.** `node/rollout`: `TestCancelDoesNotSucceedForAMoveThatARolloutHasOrderedAgain`.
