# S1402: groups disagreed on a service that an earlier build had closed

**Found by** a model that attacked the fix of [K56](K56-a-private-address-is-told-from-an-unused-one.md), and had written none of the code. That fix caused it.

**How it showed.** After a rollout and `add-group`, and with the registry down, the service's own callers were told `unavailable`.

**The cause.** Only the new group's row said that the service had been open, and a gateway wants two groups to give the same row.

**The fix.** They need not agree on that, and one group's word is enough for it. It costs nothing: that word lets nobody in.

**The test.** `TestGroupsAgreeOnARowThoughOnlyOneKnowsThatItWasOpen` in `router`.
