# S295: a caller waits for the room of a third service

**How it shows.** A group is down with 64 MiB of replies waiting for it, and a healthy service has put off a large reply to one of its services. Another healthy service makes the call that brings that reply.
None of its next 120 calls to the same callee ran in 68 s. All ran afterwards, in order. D48 promises that calls flow while another group is down.

**The cause** is [L250's fix](L250-calls-rejected-for-their-replies-room.md): that call is set aside, and its caller's later ones must stay behind it. Before, its handler was told `ErrNoRoom`, and the call was rejected or the reply lost. That was worse, so the fix stays.

**Open: the attempt failed.** The reply was made to wait on the disk with its ticket, up to 128 MiB for each service, while the call went on. That passed this test, and was undone after another model had run it on real processes:
with ten such callees, one group's outage filled a healthy group's disks. Then a bystander's writes were rejected, and up to 84 of 1,000 calls, whose replies ended as "no reply". That is worse than a wait. A bound for the whole group would only put the wait off,
and would still add to what a group that is down costs the others' disks. The reply has to be somewhere, or its call must wait.

**No fix can end the wait altogether.** A caller's calls run in order, so the later ones can't pass the one that gives the reply. That one can run only if its reply is kept or dropped, and D20 forbids dropping it.
A group that is down may be owed more deferred replies than any disk holds. So from some point on the call must wait, and more room only moves that point.

**The test,** which is expected to fail, is `TestACallerDoesNotWaitForTheRoomOfAThirdService`, in `internal/statemachine/host`.

**Attacked.** By reading, nothing of the withheld replies is left in the host. On real processes the outage that had filled a healthy group's disks left 1,158 of 1,280 MiB free, all 1,000 replies arrived whole, and a bystander's 16 writes all succeeded.

**Found by** a model that had written none of the code, on real processes.

A second reader found that argument sound only under today's limits on `Defer`. To reserve a reply's room when it is put off would end the wait, at up to 1 MB a ticket. That has not been tried.
