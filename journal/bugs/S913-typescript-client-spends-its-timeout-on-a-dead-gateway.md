# S913: the TypeScript client gave the last half of its timeout to a silent gateway

**Found by** a model that tested clients on faulty networks and had written none of the code.

**How it showed.** With one of two gateways paused, every poll of 20 s ended as `outcome_unknown`.

**The cause.** Attempts took turns among the gateways, and each got twice the time of the last, whichever gateway it went to.

**The fix.** Once a gateway has answered in a call, one that has not gets at most a quarter of the time that is left. To stay with the one that answers would be wrong if that is cut off from the grid.

**The cost.** A reply that comes in the call's last second or two can still be missed.

**The test.** `TestTheTypeScriptClientAgainstAModel/paused`, in `client`.
