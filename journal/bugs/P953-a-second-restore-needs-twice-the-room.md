# P953: a restore that was run again needed twice the room

Older commits call this P951.

**How it showed.** After Ctrl-C in a restore's wait, each further try failed with "no space left on device".

**The cause.** The next run set the first one's folders aside, with their copies of every group's state.

**The fix** ([`provision.go`](../../internal/node/provision/provision.go)). Before a new grid is made, it removes those copies, so a kill is covered too. No replica has run on them. **It costs** nothing.

**The test.** `TestANewGridKeepsNoStateOfAnInterruptedRestore`, in `provision`.

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.
