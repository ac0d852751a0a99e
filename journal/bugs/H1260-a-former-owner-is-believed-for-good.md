# H1260: a group is believed for good about a service that has left it

**Found by** the developer who fixed [H30](H30-a-replicas-key-speaks-for-any-service.md), as what is left of it.

**How it shows.** A day after a service has left group 1, a call that group 1 sends in its name still runs. It can also send that service a call in any other's name. So the more services have passed through a group, the further its stolen key reaches.

**The cause.** A former owner may truly still hold that service's messages: on a stream to a group that is down, or because a group that is cut off from the registry still sends them there. No time bounds that.

**Open.** Believing only the owners that a group has lately seen was H30's first attempt, and held a true call for good. A lifetime for deeds would lose one in the same way.
An owner can be struck from a row only when every group has heard of the move, and all streams have since been emptied twice. The flushes of `host/doubts.go` show that, but the registry would have to order them after moves, and they end only while all groups are up.
Deeds would then have to name an epoch. That was not built.

**The test.** `TestAGroupCannotSpeakForAServiceThatLeftItLongAgo` in `host`, which is expected to fail.
