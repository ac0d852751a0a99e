# S815: when a gateway died, half of a Go client's sessions starved

**Found by** a model that tested clients and had written none of the code.

**The cause.** A pipeline that is slowed reserves each unit of its token's rate before it is due. Opening a pipeline needed a unit that was free at that moment, so the link that had lost its gateway never connected again.

**The fix.** Opening a pipeline is not charged to the rate. Its calls are, and the number of open pipelines has its own limit. To let the opening wait for its turn would outlast a client's patience at low rates.

**The cost.** A token may open and close pipelines as fast as it may have requests refused.

**The test.** `TestAPipelineOpensThoughItsTokensRateIsUsedUp`, in `internal/gateway`.
