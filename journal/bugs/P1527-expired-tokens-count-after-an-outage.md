# P1527: after an outage, expired tokens still count

Fixed in part.

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** After the registry had been down for 100 s, a tenant's 1,250th token of 2 s was refused, though the others had expired.

**The cause.** The registry can't tell its own outage from a jump of the clocks. So for 12 to 24 hours it keeps each token for that much longer.

**The fix** ([`admin/settled.go`](../../internal/gateway/admin/settled.go)). A gateway can tell. Each list of revoked tokens gives it the registry's settled time, which it carries on by its monotonic clock, and sends with each new token.
The registry counts and forgets tokens by that time, but never by one beyond its own wall time. No jump of a wall clock can advance it.

On real processes, after an outage of 100 s, a tenant was refused after 1,249 tokens of 2 s. With the fix it made all 2,000.

**What it costs.** Two fields in messages. No saved state changes.

**What is left.** A gateway that has started since the outage began can't time it. Two other ways were thought through, and neither was built.

- *Count by the wall time, and keep the records.* One tenant could then fill the whole list.
- *Forget by the wall time.* If the clocks were ahead after all, those tokens become valid again. They are no longer listed, so revoking their parent would miss them. A thief can fill the list on purpose.

**The tests.** `TestTokensThatExpireAfterAnOutageThatAGatewayHasTimedLeaveRoomForMore`, in `registry`, and `TestTheSettledTimeGoesOnThroughAnOutageAndTakesNoJump`, in `admin`, hold the fix.
`TestTokensThatExpireAfterAnOutageLeaveRoomForMore` is expected to fail.
