# L301: the time for a reply ran while the call that leads to it was set aside elsewhere

**How it showed.** A service had put off a reply, which was to come by a call back. The call that leads to that was [set aside](L250-calls-rejected-for-their-replies-room.md) at another service, because a large reply had no room toward a caller that is slow.
All groups were up. After 2 minutes the client was told `no_reply`. It was shown only in tests of `host`. On a real grid the word that there is no room lapses after a second, and the line then moves on, so it would take a line of hundreds of large replies.

**The cause.** A service's own lines stop the time of its own tickets, and a group that is down stops that of all ([L251](L251-a-call-back-through-an-outage.md)). But `holdsUp` didn't look at lines, so the roll call didn't hear of this one.

**The fix** (`waitsLongInLine`, in [`host/postponed.go`](../../internal/statemachine/host/postponed.go)). A group answers the roll while some call has been in a line for over a second. A line marks the messages that it has, with the time, and marks anew when those have gone. So no message needs a time of its own.

Reporting any line would stop the time for lines in which nobody waits long. Reporting only a line whose *first* call has waited long would miss the case that a real grid can have: a long line that moves.

It had a sibling: the call back may be made by a timer or an outcome that is stopped, and tried again, for the same want of room. A group now answers while it has one of those too (`TestADeferredReplyWaitsForAHandlerThatLacksRoomElsewhere`).

**The tests** are in `host/postponed_test.go`. `TestADeferredReplyWaitsForACallThatIsSetAsideElsewhere` has a line that stands, and `TestADeferredReplyWaitsForACallInALongLineThatMoves` one that moves, with restarts and early calls.
`TestAForgottenReplyEndsBesideALineInWhichNoCallWaitsLong` and `TestAForgottenReplyEndsOnceALongLineHasGone` hold the other side.

**What it costs.** A service that keeps its line long keeps every forgotten reply in the grid from ending: [S400](S400-a-long-line-keeps-forgotten-replies.md). A wait in a line of under a second or two still counts, as short pauses do ([L18](L18-deferred-reply-runs-out-in-an-outage.md)).
A group with a line looks at all its services for each roll call. `savedFormat` and `entryFormat` change.

**Attacked.** The lines were only read, and no fault was found in them. On real processes, a timer that said it lacked room stopped the time of another group's ticket through a move and restarts, and the time ran again once its service was deleted.

**Found by** a model that had written none of the code, by reading.
