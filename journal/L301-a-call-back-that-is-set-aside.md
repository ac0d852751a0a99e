# L301: the time for a reply runs while the call that leads to it is set aside elsewhere

**How it shows.** A service has put off a reply, which is to come by a call back. The call that leads to that is [set aside](L250-calls-rejected-for-their-replies-room.md) at another service, because a large reply has no room toward a caller that is slow.
All groups are up. After 2 minutes the client is told `no_reply`. It has been shown only in a test of `host`, in which the caller's group says for 5 minutes without a break that it has no room.
On a real grid that word lapses after a second, and the line then moves on, so it would take a line of hundreds of large replies.

**The cause.** A service's own lines stop the time of its own tickets, and a group that is down stops that of all ([L251](L251-a-call-back-through-an-outage.md)). But `holdsUp` doesn't look at lines, so the roll call doesn't hear of this one.

**Open.** Having `holdsUp` report any line makes the test pass, and was not kept. Lines need no fault: one service that keeps asking for more large replies than it can take would keep every forgotten reply in the grid from ending,
and their tickets would use up other services' shares. A fix has to tell a line that stands from one that moves and is refilled.

**The test,** which is expected to fail, is `TestADeferredReplyWaitsForACallThatIsSetAsideElsewhere`, in `internal/host`.

**Found by** an independent tester, by reading.
