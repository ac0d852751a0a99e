# H60: the key of a service's former group kept a gateway's calls

**How it showed.** Against a scripted grid, as what was left of [H16](H16-a-replicas-key-draws-calls.md). A service had moved, and a replica of its last owner didn't say so, or named a move with the epoch 1000. The gateway sent it
the service's calls until it was restarted, also after that replica had been replaced.

**The cause.** A gateway learns of a move from the owner, and looks a route up only when that is silent. And no lookup could lower an epoch.

**The fix.** A gateway holds all its routes against the registry's, 1,024 at a time, and begins again 10 s later (`checkRoutes`). The answer is confirmed by the registry's log, so a route that the gateway had before it asked,
and that the registry has not reached, is a lie. It is replaced. No call waits for this.

**Open.** The former owner is believed until the next check, and for as long as the registry is down. To end that, each call would have to ask the registry, and calls must flow without it. Nothing was built for this part.
It is more than security.md granted such a key, which was its own group's traffic, so it has a test that is expected to fail: `TestAFormerOwnersKeyGetsNoCallBeforeTheNextCheck`.

**The tests.** `TestAFormerOwnersKeyCannotKeepAServicesCalls` and `TestAMoveThatOvertakesTheRegistrysAnswerIsNoLie`, in `internal/router`. In the simulation only the gateways of wide seeds check.

**What it costs.** Every 10 s, each gateway has the registry log an empty entry and read 1,024 rows, for each 1,024 services that it has called. No format changes.

**Attacked.** A build that panics when it lowers an epoch ran 120 wide seeds from 20000000, with 1,239 moves, and their deletions and retirements. It never did, so no honest route was taken for a lie.

**Found by** a developer, in the way that is told above.
