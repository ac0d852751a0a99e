# N3: `slow` called an ordinary backlog unexplained

**Found by** a model that used release 4810e2f4 and had written none of the code.

**How it showed.** 64 clients queued at one service that only computes. `slow` gave waits of a second, of which 76 to 83% were `unexplained`, in 5 of 5 explanations.

**The cause.** A gateway sends a service only a little work at a time, and holds the rest. It recorded a hold only for the service's oldest call. In a backlog the oldest call
is one that has been sent already, so nothing was recorded. The only test of a long mailbox had its backlog between two services, where no gateway holds anything.

**The fix** (`recordAttempt`, in [`router/waits.go`](../../internal/gateway/router/waits.go)). While it limits a service's calls, the gateway records holds as `HeldBack` spans: about 16 for each turnover of the backlog, however many calls that has.
Calls leave in order, so a call's hold is that of its neighbours on record. Holds of calls that came later are not charged to it, and neither is any time after its entry.
The stage is `mailbox`, on the gateway's node, since the cure is the same as for a long mailbox. The same run then had under 2% in other stages, in 3 of 3 explanations.

**Not chosen:** keeping the hold in the record of the slow call. That is exact, but `Explain` and `bench` ask about calls that have no such record.

**The tests.** `TestABacklogAtTheGatewayIsNamed`, and two cases of `TestExplain`, in `internal/tracing/stall`.
