# H4202: one gateway's wrong clock let in expired tokens, or refused good ones

With its clock an hour behind, a gateway ran calls for tokens that it had refused before.

**Found by** a model that tested tokens and had written none of the code.

**The cause.** It judged tokens by its own clock.

**The fix.** It judges and issues them by the median of the groups' times ([the reasons](../one-identity-for-a-token.md)). A gateway that has heard no leader since its start answers `unavailable`, except to the tokens that may have to bring the grid back. Those it still judges by its own clock.

**The tests.** `router`: `TestTheAgreedTimeIsThatOfMostGroups`. `gateway`: `TestATokenIsJudgedByTheGroupsTime`, `TestAPipelineEndsByTheGroupsTime` and `TestAGatewayThatHasNotHeardTheTimeServesOnlyOperators`.
