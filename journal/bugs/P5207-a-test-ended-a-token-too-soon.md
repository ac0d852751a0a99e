# P5207: a test ended a token before its call was in

**Found by** CI, once, on a busy machine: `TestExpiryEndsPlainCallsAndQueries` got 401 after 34 ms, where it wants a timeout after the token's grace.

**The cause** was in the test. It ended the token as soon as the gateway had reserved room for the request. The gateway looks at the token once more when it has read the body, and rightly refused the call.

**The fix.** The test ends the token when the call or query has reached its group. What it checks is unchanged.
