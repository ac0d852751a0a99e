# P813: one gateway's fast clock failed calls that had a valid token

**Found by** a model that tested clients and had written none of the code.

**How it showed.** With one gateway of three 2 hours ahead, a third of all calls ended at once with "the token has expired".

**The cause.** A gateway judges expiry by its own clock, and both clients took its word as final.

**The fix.** The Go client's pipelines, `Dial` and API requests, and the TypeScript client, try every gateway before they report `unauthenticated`.

**The cost.** A bad token takes one request to each gateway, and a dead gateway delays that error by its timeout.

**What is left.** A client that has one address, such as a load balancer's, still meets the refusal. A gateway whose clock is behind accepts a token until it has expired by that clock.

**The tests.** `TestOneGatewaysRefusalOfATokenIsNotFinal` and `TestTheTypeScriptClientAgainstAModel/clock`, in `client`.
