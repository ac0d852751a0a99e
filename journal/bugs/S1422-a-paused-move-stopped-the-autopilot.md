# S1422: one paused move stopped the autopilot for the whole grid

**The cause.** The autopilot gives no order while its last one runs. After [P1145's fix](P1145-an-order-resumed-a-paused-move.md) it could finish a staged move that then stayed paused.

**The fix** ([`registry/autopilot.go`](../../internal/statemachine/registry/autopilot.go)). Plans take a service with a paused move as pinned, and the autopilot waits for no paused move. It costs nothing.

**The test.** `TestAPausedMoveDoesNotHoldUpTheAutopilot`, in `registry`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
