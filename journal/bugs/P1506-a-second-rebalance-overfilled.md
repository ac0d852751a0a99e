# P1506: a second `rebalance` overfilled its destination

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** Run again after a second, `rebalance --apply` left its destination at 27%, with `--hot` at 20.5%.

**The cause.** Loads are averages over some seconds, so they didn't show the moves that had just ended.

**The fix.** Within 5 s of a move, that plan measures its destination afresh, and takes the higher of the two figures. That costs one second.

The autopilot does the same. Its own last look was tried first, but with no cool-down that began before the arrival.

**The tests,** in `admin`. `TestARebalancingDoesNotOverfillAGroupThatHasJustTakenAService` has scripted loads, and fails if the fresh figure is not used. `TestAnOperatorsDay/move` checks on real processes that the plan takes that second.
