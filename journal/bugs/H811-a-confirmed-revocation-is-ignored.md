# H811: a gateway confirmed a revocation, and went on accepting the token

**Found by** a model that tested security and had written none of the code.

**How it showed.** The registry was killed just after `token revoke` had succeeded. 20 s later the grid's only gateway ran a write with that token.

**The cause.** Gateways learned of revocations only by polling the registry, and the command didn't wait for that. For the same reason a gateway that was killed before its write
[forgot a revocation](L650-a-revocation-behind-a-slow-write.md).

**The fix.** `RevokeToken` and `DeleteTenant` fetch a confirmed list and save it before they answer, and fail if they can't. They then wait up to 3 s until each other gateway has saved it too (`gateway/revoking.go`).
A gateway that gets no answer from the registry adds the other gateways' lists to its own. So one that was down, or has an old disk, learns from them.

**The cost.** A revocation takes an entry and a write at each gateway, and 3 s while any gateway is down. It fails at a gateway whose disk takes no writes, though the token has ended.

**What is left.** A gateway that reaches neither the registry nor any gateway that knows accepts the token, and so does one that was down, for its first 2 s. To refuse all tokens then would stop calls whenever the registry is down.

**The tests.** `TestARevocationThatIsConfirmedIsOnEveryGatewaysDisk` and `TestAGatewayThatMissedARevocationLearnsItFromAnother`, in `internal/gateway`.
