# L2320: a call to one instance was given another's reply

**Found by** a model that tested classes and had written none of the code.

**How it showed.** Two tokens had one subject, and each could call one instance, `op@a` or `op@b`. A call to `op@b` with the leased identity of a call to `op@a` got that one's reply.
By the same means it could acknowledge or withdraw that call, and a later lease ended all of the other's.

**The cause.** A call without a lease had a session for its instance. One under a lease did not, since its record is shared. So everything that finds a call by its session and number
took two for one: a gateway's flows, its answers, the held attempts, tickets, the shelf and the record.

**The fix.** Every call to an instance has a session of that instance. Under a lease the instance is the last 32 bits, a hash of the session and the key, and only package `sessions` leaves them out,
to find the record. The record keeps them, and refuses another instance under its lease. Comparing keys in each of the six places was the other option, and a seventh would have been missed.

A later lease must still end the earlier ones. So a token for one instance counts as a subject of its own, and shares no record with a token that may call another. That doesn't rest on the 32 bits.

**The tests.** `TestALeaseServesOneInstance`, `TestACallDoesNotJoinAnotherInstancesOrTakeItsAnswer` and `TestATokenForOneInstanceHasSessionsOfItsOwn`.
