# L4009: a call ran twice if its token was renewed by another kind with the same subject

The handler ran twice, and the client got one reply and no error.

**Found by** a model that tested the clients and had written none of the code.

**The cause.** Sessions also depend on whether a token is a user's, and on its instance. So the resend was the first call of a new session.

**The fix.** Both clients read a token's identity before they use it. When that changes, their calls in doubt end as unknown, and their sessions begin anew. Later calls of such a session to that service are refused for 6 minutes, since the earlier one may still run ([the reasons](../one-identity-for-a-token.md)).

**The tests.** `client`: `TestACallIsNotResentUnderAnotherIdentity` and `TestATypeScriptCallIsNotResentUnderAnotherIdentity`. `token`: `TestABearerReadsTheIdentityThatAGatewayFinds`.
