# P1544: `revive` undid an upgrade that was made while it ran, and didn't name it

**Who found it.** A model that tested the operator's tools and had written none of the code.

**How it showed.** A tenant upgraded its service after the lost group was retired, and before that service was loaded. `revive` put the backup's module back, and never mentioned the service, in 2 of 2 runs.

**Cause.** The command named upgrades only once, before the retirement. A repeated run named none.

**Fix.** It also names each service just before it changes its module.

Refusing upgrades until a service is loaded was not built. Only its group knows when that is, and the registry decides an upgrade.

**What it costs.** Most such services are named twice. Only the operator is told, as for all else that a revival loses.

**Test.** `TestAPausedRevivalDoesNotUndoALaterUpgrade` in `e2e` demands the name from a run that begins after the retirement.
