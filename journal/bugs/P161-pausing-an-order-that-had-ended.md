# P161: `pause --order` exited with 0 though nothing was paused

**How it showed.** For an order whose moves had all ended, `pause`, `resume` and `pace` printed "No moves." and exited with 0. With the move's number they say "too late".

**The cause.** The registry steers an order's running moves, and says nothing of the others. The command failed only for a refusal.

**The fix.** It fails if it has steered nothing.

**The test.** `TestSteeringAnOrderThatHasEndedFails`, in `internal/testing/e2e`.

**What it costs.** Nothing.

**Attacked.** On real processes, `pause`, `resume` and `cancel` of an order that had ended exited with 1. Steering a running move still worked, also when its answer was lost once.

**Found by** a model that had written none of the code, on real processes.
