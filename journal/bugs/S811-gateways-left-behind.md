# S811: `rollout --majority` left every gateway behind, and said that the grid was ready

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** The gateways' hosts lacked the program. The order was given, the command exited with 0, and every call then failed.

**The cause.** The count of each group's majority excused the gateways, however many lagged.

**The fix.** Every gateway that answers must follow, and at least one. That holds before the order, and before the command reports success.

**What it costs.** A running gateway that can't follow now blocks a rollout until it is given the program, or stopped.

**The test.** `TestNoOrderIsGivenThatARunningGatewayCannotFollow` and `TestARolloutHasNotFinishedWhileARunningGatewayIsLeftBehind` (`node/rollout`).
