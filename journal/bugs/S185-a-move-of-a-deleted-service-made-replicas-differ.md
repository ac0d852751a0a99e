# S185: a move of a service that had just been deleted could make replicas differ

**How it showed.** It was found by reading, and then shown with two replicas of one host. They counted different totals for what the group had written, and so would not have agreed on their next checkpoint.
It took full disks, a deleted service with copies of outcomes, and a move of it that began before its first turn.

**The cause.** It came with the last fix of [P14](P14-where-the-documents-promised-less.md)'s W6. `abandonGiven` changes the callers' records and saves them, but `save` does nothing unless the service is marked as unsaved.
A step marks it, and a move finishes a burial outside any step. So a replica that had made a checkpoint since the delete copied the old records, and the others the new ones.

**The fix.** The service is marked first. Since [S186](S186-deletes-counted-on-the-same-space.md), that is done in `beginBurial`.

**The test.** `TestReplicasAgreeWhenAMoveStripsADeletedService`, in `host`. Copies are no longer left behind, so `abandonGiven` is gone, and the same plot now strips the service.

**What it costs.** Nothing.

**Found by** a developer who was trying to break another's fix.
