# S4108: after a backup, a cut between a gateway and a leader stopped the group's queries and events

**Found by** a model that tested queries under cut links on real processes, and had written none of the code.

**How it showed.** Calls took 10 ms through a follower, while every query was `unavailable` until the link was mended.

**The cause.** A result is held until the leader says that its state's cut is open. Queries kept their own path to each replica, and tried relays only while a round was incomplete. The followers completed each round.

**The fix.** The leader is asked [by the path of the calls](../one-way-to-a-group.md).

**The test** is `TestQueriesGoRoundACutToTheLeaderAfterABackup` in `sim`.
