# S1592: an image for a peer starved a follower with a full disk

Nothing was lost. But two full groups took nothing from each other until an operator added space, as in [S29](S29-two-full-groups-wait-for-each-other.md).

**Found by** a model that gave all scenarios deeds, which changed their delays. `TestTwoFullGroupsDrainWhateverEachHasForTheOther` then stopped at one size of 196.

**The cause.** A replica whose waiting messages don't fit its disk cuts no checkpoint until some have gone, since a cut can't shrink. But a peer's catch-up has every follower cut one, and that made no such test.
So once one replica of three wanted a state, a second was left with a checkpoint that it could never write. No majority then had space for a slice.

In that run the first had cut its own checkpoint just after its disk filled, by a figure that was 0.2 s old, and had later erased its state. Any wiped replica does as well.

**The fix** (`replica/checkpoint.go`). Such a follower takes no part in the shared image.

**What it costs.** The catch-up waits until those messages have drained, also where the image would just have fitted.

**The test.** `sim`: `TestTwoFullGroupsDrainThoughAReplicaOfEachWantsAState`, which fails without the fix.
