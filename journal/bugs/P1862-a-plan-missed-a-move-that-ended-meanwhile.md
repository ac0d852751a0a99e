# P1862: a plan missed a move that ended while it measured

**Found by** a model that attacked [P1506's fix](P1506-a-second-rebalance-overfilled.md) and had written none of the code, on real processes.

**How it showed.** Busy services arrived at an idle group during the second in which `rebalance` measured another. The plan gave that group more, and it ended at 89 to 96%.

**The cause.** The moves were listed before that second, and those under way after it. One that ended in between was in neither list.

**The fix** ([`admin/latest.go`](../../internal/gateway/landscape/latest.go)). They are listed again at the end. If one has arrived, the plan measures once more. If yet another has, it uses that group only as a last resort.

**What it costs.** Two more questions for each plan, and up to another second amid moves.

**The test.** `TestARebalancingDoesNotOverfillAGroupThatTakesAServiceWhileItMeasures`, in `admin`.
