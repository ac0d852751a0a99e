# S805: a session of the API's `Call` could not acknowledge, so its service turned `busy`

**Found by** a model that tested clients and had written none of the code.

**How it showed.** One client made one call at a time through the API, with an identity and `Meridian-Received`. After 135 replies of 1 MB the service refused that subject for minutes.

**The cause.** The API neither read nor refused that header, so the service kept every outcome for 5 minutes. It ignored `Meridian-Timeout` too.

**The fix.** Both forms of a call read those two headers with one function, and both can send an acknowledgement alone. If a request also has a deadline of gRPC or Connect, the shorter counts.

**The cost.** A request to the API in which one of those headers is no number is now refused as `malformed`.

**The test.** `TestEveryKindOfCallerGetsTheOutcomesOfItsAcceptedCalls`, in `client`. It runs one table of cases against the Go client, the TypeScript client, plain HTTP with and without an identity, and the API.
Without the fix, the API's caller is refused after 135 calls.
