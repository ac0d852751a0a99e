# P4324: when a token expired, the API said that the group couldn't be reached

Queries that were under way ended as `unavailable`, and calls as `timeout`.

**Found by** a model that tested tokens and had written none of the code.

**The cause.** The request's context ended with the token, and nothing read its cause.

**The fix.** The API sees a call or a query through once it is let in, as plain HTTP does. Any other request still ends with its token, and its error says so.

**The tests.** `gateway`: `TestAnAPICallOutlastsItsToken`.
