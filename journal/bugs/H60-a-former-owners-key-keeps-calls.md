# H60: the key of a service's former group kept a gateway's calls

**How it showed.** Against a scripted grid, as what was left of [H16](H16-a-replicas-key-draws-calls.md). A service had moved, and a replica of its last owner didn't say so, or named a move with the epoch 1000. The gateway sent it
the service's calls until it was restarted, also after that replica had been replaced.

**The cause.** A gateway learns of a move from the owner, and looks a route up only when that is silent. And no lookup could lower an epoch.

**The fix.** A gateway holds all its routes against the registry's, 1,024 at a time, and begins again 10 s later (`checkRoutes`). The answer is confirmed by the registry's log, so a route that the gateway had before it asked,
and that the registry has not reached, is a lie. It is replaced. No call waits for this.

**Open.** The former owner is believed until the next check, and for as long as the registry is down.
It is more than security.md granted such a key, which was its own group's traffic, so it has a test that is expected to fail: `TestAFormerOwnersKeyGetsNoCallBeforeTheNextCheck`.

**What was tried.** Three changes of `checkRoutes` were built, and run against the scripted grid. None was kept.

| | result |
|---|---|
| check every 100 ms | The marked test passes, but only because it waits for a second. The window is still there, an outage of the registry still holds it open, and the registry does 100 times the work. A watch or a push would be cheaper, and close no more |
| if the registry is silent, take a higher epoch from two groups that agree | It finds an owner that keeps quiet. But the key need only name the true epoch or a higher one for itself, once, and it keeps the calls |
| the same, but take a lower epoch too | It undoes those lies. But the key and one group that is behind then drew back a gateway that already knew of the move. That is worse than the bug |

A fourth was played against the scripted grid: the destination tells every gateway of the takeover, which starts a lookup. The next call then went to the new owner at once.
But if the key had first named the epoch 1000 for itself, it still got that call. [Deeds](H30-a-replicas-key-speaks-for-any-service.md) don't help: one proves that a group has had a service, and not that it still has.

**Why no gateway can close it alone.** Take two runs. In one nothing moves, and the registry goes down. In the other the service moves, the registry goes down, all news of the move is late, and the key says just what its group said in the first.
The gateway hears the same in both, and must send the call in the first. Asking the key's peers doesn't help, since one replica [can corrupt its group](../../docs/security.md#what-is-not-defended).
So either each call first waits for another group's word, or no move commits until every gateway has promised to hold that service's calls, or has let its lease lapse. The latter would work, and is a new protocol:
a gateway that is down would delay moves by 11 s, every freeze would wait for the slowest gateway, and the groups, which renew leases without the registry, would have to carry those promises. It was not built.
The same key could still [forge calls to that service](H1260-a-former-owner-is-believed-for-good.md) from any other.

**The tests.** `TestAFormerOwnersKeyCannotKeepAServicesCalls` and `TestAMoveThatOvertakesTheRegistrysAnswerIsNoLie`, in `internal/gateway/router`. In the simulation only the gateways of wide seeds check.

**What it costs.** Every 10 s, each gateway has the registry log an empty entry and read 1,024 rows, for each 1,024 services that it has called. No format changes.

**Attacked.** A build that panics when it lowers an epoch ran 120 wide seeds from 20000000, with 1,239 moves, and their deletions and retirements. It never did, so no honest route was taken for a lie.

**Found by** a developer, in the way that is told above.
