# S814: after an outage, a Go session with a long poll open couldn't call that service

**Found by** a model that tested clients and had written none of the code.

**How it showed.** After a pause of 12 s, all of a session's calls ended as `unavailable` until its poll ended.

**The cause.** A call that timed out unaccepted left a hole, which closed the flow. A closed flow waits for all calls before the hole, since a new session's call could overtake them.

**The fix.** Every hole is now treated as that of an overload (`client/holes.go`): its numbers are taken back once no attempt at them can run. That alone is not enough, since an outage
also leaves calls in doubt behind the hole. If the calls before it haven't ended after 2 s, the flow fills the hole: it withdraws the refused calls, and the others keep their numbers.

**The cost.** A withdrawal for each refused call in such a hole.

**What is left.** A flow is still closed, and waits for its poll, if a later call has expired, as after an outage of over 5 minutes. So it is if a call is `forbidden` or `unknown_address` while later ones are on their way. See [S2023](S2023-a-closed-flow-waits-for-its-poll.md).

**The tests.** `TestACallThatIsDroppedBehindALongPollStopsNoOther` and `TestAHoleBetweenALongPollAndACallInDoubtIsFilled`, in `client`. The client's model now knows withdrawals.
