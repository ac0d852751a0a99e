# S295: a caller waits for the room of a third service

**How it shows.** A group is down with 64 MiB of replies waiting for it, and a healthy service has put off a large reply to one of its services. Another healthy service makes the call that brings that reply.
None of its next 120 calls to the same callee ran in 68 s. All ran afterwards, in order. D48 promises that calls flow while another group is down.

**The cause** is [L250's fix](L250-calls-rejected-for-their-replies-room.md): that call is set aside, and its caller's later ones must stay behind it. Before, its handler was told `ErrNoRoom`, and the call was rejected or the reply lost. That was worse, so the fix stays.

**Open.** Nothing has been built. The reply could wait on the disk with its ticket, charged to its service, while the call goes on.

**The test,** which is expected to fail, is `TestACallerDoesNotWaitForTheRoomOfAThirdService`, in `internal/host`.

**Found by** an independent tester, on real processes.
