# H805: one tenant's waiting commands keep everyone from changing anything

**Found by** a model that tested tenants and had written none of the code.

**How it showed.** With one group down, a tenant repeated `open`. Everyone's deploys, deletions and `close` were refused: "4096 commands are waiting for their groups".

**The cause.** `MaxPending` was one limit for all callers.

**The fix.** A quarter is kept for operators. The rest is an `admission.Pool`, which refuses its largest holder. The repeat of a key is held to the same share.

**What it costs.** One tenant alone can have 615 commands waiting, and not 4,096.

**The test.** `TestATenantsWaitingCommandsLeaveRoomForOthers` in `registry`.
