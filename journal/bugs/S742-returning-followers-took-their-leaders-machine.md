# S742: followers that came back took their leader's whole machine

**How it showed.** On [2-core machines](../the-full-grid.md#the-sixth-question), three of a hot group's followers came back after 25 s. Calls then waited for 4 s in one run, and for 10 s in another, with refusals.
The leader's traffic rose from 38 to 250 MB/s. It gave way for lack of CPU time, and the next sent 212 MB/s.

**The cause.** Raft sends a follower what it lacks as fast as it is acknowledged. [Spare time](../catching-up-in-spare-time.md) had paced only the running of those entries.

| option | |
|---|---|
| A smaller window | It is a rate only with a fixed round trip, and it would slow distant followers. |
| Other followers send the old entries | A new protocol, and in a bare majority every commit waits for those too. |
| A fixed rate | Too slow for a log that grows faster, and needless in an idle group. |
| **A ration that follows the log's growth** | Chosen, and the only one built (`consensus/backfill.go`). |

**The gain.** It [about halves](../the-full-grid.md#the-eighth-question) the longest wait, to 6 to 8 s, in a group whose leader has no CPU to spare. [S964](S964-returning-followers-stall-a-busy-leader.md) has the rest.

**The price.** A replica counts again only when its log has caught up. In a busy group that now takes up to 15 s for each that is coming back, with the longest log of 256 MiB. It took about 3 s for three.
Until then the group has less to spare.

**The tests.** `TestAReturningFollowerGainsWithoutTakingAllOfItsLeadersLink` and `TestALeaderWhoseLogStandsRationsNothing` (`sim`).
