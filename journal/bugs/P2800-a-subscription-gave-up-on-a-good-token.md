# P2800: in an outage, a subscription gave up on a good token

It ended as `unauthenticated`, long before its client's timeout, though its tokens were renewed. No event was lost or repeated. No release had this.

**Found by** a model that tested events and had written none of the code. It killed a group under listeners whose tokens lasted 4 s: all 12 ended, while calls with such tokens went on. It found the other two causes by reading.

**The cause.** A client gives up when every gateway has refused a token that it has just fetched. Calls forget such refusals once the token is accepted, and subscriptions did not.

| | took for a bad token |
|---|---|
| a gateway | one that expired while its request waited for the topic |
| the TypeScript client | any that it had fetched since it lost its stream, so it could not outlast a token's life |
| the Go client | one that a single gateway refused, for example by a fast clock, while the others said `unavailable` |

**The fix.** The gateway says `unavailable` in that case. Both clients take any answer but `unauthenticated` as that gateway's acceptance.

**The tests.** `gateway`: `TestATokenThatExpiresWhileItsTopicIsDownIsNotBlamed`. `client`: `TestASubscriptionWaitsAtAGatewayThatAcceptsItsToken` and `TestATypeScriptSubscriptionRenewsItsTokenThroughAnOutage`.
