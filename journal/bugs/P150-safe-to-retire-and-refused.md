# P150: `drain` called a group safe to retire, and `retire` was refused

**How it showed.** A group's last service was deleted after a drain's command, and before its look at the grid. `drain` said "safe", and `retire` said "has not been drained". So it did after a `drain --undo` at that moment.
By reading, the same followed if the deleted service's move was aborted, or found no room. Nothing was lost.

**The cause.** The gateway counted a group's live services. The registry also wants it closed, and rid of its deleted ones.

**The fix.** The registry's survey lists the groups that it takes for drained, by the test that it applies to `retire`. No other is called safe. The command line asks again, which moves the deleted service.

**The test.** `TestADrainIsNotSafeWhileTheRegistryWouldRefuseToRetire`, in `internal/gateway/admin`.

**What it costs.** A new field of the survey, and one more pass over the table for each empty group that is being drained.

**Attacked.** On real processes, 24 deletions were raced against `drain`. No drain that had succeeded was seen to be contradicted by the next, but the bug's narrow moment may never have been hit. The fix, which was read, uses the very test that `retire` applies.

**Found by** reading.
