# S186: services that were deleted together all counted on the same space

**How it showed.** It was found by reading, and then shown on one host. Two services with 2 MB of copies of outcomes each were deleted in one entry, with 3 MiB to spare, and both were copied. So were two with large replies to clients.
With seven crews, one `meridian delete` of several services could write seven times what full disks could spare, and leave no room for the checkpoint that frees their data.

**The cause.** A burial checked and claimed its space in its first step. A crew doesn't see what the others claim in the same round. For large replies that was an old flaw, and the last fix of
[P14](P14-where-the-documents-promised-less.md)'s W6 did the same for copies of outcomes.

**The fix.** The space is claimed between rounds, one service after another: at the delete, or in the merge if the burial had been put off ([`host/deletion.go`](../../internal/statemachine/host/deletion.go)).

**The tests.** `TestServicesThatAreDeletedTogetherDoNotCountOnTheSameSpace` and `TestDeletedServicesWithLargeRepliesDoNotCountOnTheSameSpace`, in `host`.

**What it costs.** On full disks, the later of such services waits for its space, or leaves its copies behind. The same entries may leave another state (`entryFormat`).

**Found by** a developer who was trying to break another's fix.
