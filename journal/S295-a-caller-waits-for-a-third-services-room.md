# S295: a caller waits for the room of a third service

**How it showed.** A group is down with 64 MiB of replies waiting for it, and a healthy service has put off a large reply to one of its services. Another healthy service makes the call that brings that reply.
None of its next 120 calls to the same callee ran in 68 s. All ran afterwards, in order. D48 promises that calls flow while another group is down.

**The cause** is [L250's fix](L250-calls-rejected-for-their-replies-room.md): that call is set aside, and its caller's later ones must stay behind it. Before, its handler was told `ErrNoRoom`, and the call was rejected or the reply lost. That was worse, so the fix stays.

**The fix** ([`host/withheld.go`](../internal/host/withheld.go)). The call goes on, and the reply is *withheld*. A callee already keeps a copy of each outcome until its caller has had it, and that copy moves with the service and outlasts a delete. So only the copy is written,
and the reply is sent from it when there is room. The ticket stays until then: it can't expire or be replied to again, and an inquiry finds the reply still to come. A reply that is withheld for over a second stops the time of all tickets, as [a line](L301-a-call-back-that-is-set-aside.md) does.

Sending such replies at once, up to a share for each service, would be simpler. But a stream is in memory, and a thousand services have a thousand shares.

**The tests.** `TestACallerDoesNotWaitForTheRoomOfAThirdService`, those in `host/withheld_test.go` (a long wait, a restart, a freeze, an inquiry, deletes, and the bounds), and `TestTwinsAgreeOnRepliesThatAreWithheld`, which has moves, and passed 240 more seeds.
`TestACallThatBringsAReplyWaitsForRoomAndSoDoesTheTicket` now lowers the bound, so that its call is still set aside. The case was not run again on real processes.

**What it costs.** Up to 128 MiB of disk for each service, which a delete doesn't free while the caller has no room. What the service sends later may pass the reply. `savedFormat`, `entryFormat` and the protocol's version change.

**Open.** A service whose copies take 128 MiB, or whose disks let nothing grow, withholds no more, and the call is set aside as before. With no bound, one group's outage could fill the disks of the others, which would then reject everyone's writes.
The test, which is expected to fail, is `TestACallerDoesNotWaitThoughItsCalleeCanWithholdNoMore`.

When it weighs a call that joins such a line, `service.fit` counts the stream toward the line's caller, and not that toward the third service. That is left so. It decides only whether the call waits in memory or on the disk, both pools have bounds of their own,
and counting the other stream would shed a healthy caller's calls sooner on full disks.

**Found by** an independent tester, on real processes.
