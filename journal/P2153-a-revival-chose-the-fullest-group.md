# P2153: a revival that had lost its planned heir chose the fullest group

**Found by** a model that attacked [P2041's fix](P2041-deploys-kept-a-revival-from-ending.md) and had written none of the code, on real processes. That fix had caused it, so no release had it.

**How it showed.** The planned heir was drained during a revival. All 8 services then went to a group with 40, though two others had about 10.

**The cause.** Any group that had the module counted as a planned heir.

**The fix** (`planRevivals`, in [`registry/revival.go`](../internal/statemachine/registry/revival.go)). One doesn't count if another group would still be emptier after taking all of the lost group's services.

**What it costs.** If the emptiest group has no room for the modules and is far emptier than the heirs, deploys can change the plan as they did before P2041's fix.

**The test.** `TestAFullGroupDoesNotInheritBecauseItHasTheModule`, in `registry`.
