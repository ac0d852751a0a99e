# S803: after a burst beyond its token's `--in-flight`, a Go session stood still

**Found by** a model that tested clients and had written none of the code.

**How it showed.** About 200 replies to 10,000 calls, from an idle group, for as long as the client kept calling.

**The cause.** The gateway refused one number for the limit, and let in higher ones as places came free. Those waited 5 s in the group for the missing number, whose resends found no place.

**The fix.** A pipeline remembers the numbers that it has refused, and refuses higher ones until each has come again (`gateway/refusedruns.go`). That covers the limit of bytes too.
The client numbers no new call while such a resend waits. It resends twice as many as have lately run, since to resend a whole backlog each time would take ever longer.

**The cost.** At its limit a session goes in rounds of at least 20 ms.

**The tests.** `TestAPipelineLetsNoCallTakeTheRoomThatALowerNumberNeeds`, in `internal/gateway`, and `TestAFlowAtItsTokensLimitResendsAFewAndSendsNothingNew`, in `client`.
