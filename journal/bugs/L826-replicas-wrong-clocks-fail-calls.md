# L826: replicas' wrong clocks failed calls, though every gateway's was right

**How it showed.** Two of three replicas were 8 s ahead, and a call with 5 s left was rejected for its deadline. At 8 s behind, a call ran after its deadline. After a drift of 68 s the group took no calls.

**The cause.** A leader followed its replicas' median without asking the gateways, if that was within 10 s of the time that it had kept. The steps added up without bound.

**The fix** (`replica/wall.go`). It takes the middle one of the replicas' time, the gateways' and the kept one, for small changes too. A group that hears no gateway keeps its time.

That alone was not enough. The kept time loses each brief outage, and would then side with clocks that are behind. So a correction of up to 10 s needs only several gateways and one replica, or only the replicas if the gateways are further off than that.

**What it costs.** After a restart of 1 to 10 s, a new leader waits for the gateways' clocks, as it did after a longer one. That is up to 3 s if half of them are dead.
Most of several gateways, together with one replica, can now mislead a group by small steps.

**What is left.** If every replica's monotonic clock drifts along with its wall clock, the group follows them. It can't tell that from a drift of the gateways. With one gateway, most replicas are enough for that.

**The tests.** `sim`: `TestReplicasSmallStepsAndDriftCostNothing`, `TestReplicasThatAreBehindDoNotHoldAGroupBackAfterARestart`. Seeds no longer excuse 10 s for each step while the gateways are right.

**Found by** a model that tested the promises and had written none of the code.
