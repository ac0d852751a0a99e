# S804: plain HTTP calls that had all been answered left their service `busy`

**Found by** a model that tested clients and had written none of the code.

**How it showed.** After 300 overlapping calls with replies of 500 kB, an idle service refused that subject for minutes.

**The cause.** A gateway acknowledged a lent session's outcome only with that session's next call. Idle sessions, and those that it dropped, each pinned their last reply.

**The fix.** A gateway lists the lent sessions whose last reply had 512 bytes or more, or whose call has timed out (`gateway/acks.go`). If no call has followed after a second, it sends an acknowledgement alone,
until the service confirms it. It also does so as it stops.

**The cost.** One more message in the group's log for each such session. A gateway that is killed, or hands over in a rollout, leaves the replies of its last 2 s for 5 minutes.

**The tests.** `TestTheLastReplyOfALentSessionIsAcknowledged` and `TestLentSessionsAreReusedButNeverAfterAFailure`, in `internal/gateway`. The second used to require that a dropped session keeps its outcome.
