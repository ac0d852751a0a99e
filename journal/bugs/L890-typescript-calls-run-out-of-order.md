# L890: a TypeScript client's call could run after a later one

**Found by** a model that read the client and had written none of it. Pausing a gateway or a group did not show it. A model of a network that delays requests showed it with its first seed.

**The cause.** After `outcome_unknown` the client began a new session, so nothing ordered the next call behind a request that was still on its way. The manual allowed that, and B3 doesn't.

**The fix.** The next call first ends the doubt. It withdraws the number after the one in doubt, which gets a reject as soon as that call has begun, even if its reply is put off.
If it is told of a gap, it withdraws the call's own number. Only then does it begin a new session. If there is no time for that, the new call is refused unsent.

**The cost.** One or two more requests after each `outcome_unknown`.

**The test.** `TestTheTypeScriptClientAgainstAModel`, in `client`: `faults`, and `poll` for the deferred reply.
