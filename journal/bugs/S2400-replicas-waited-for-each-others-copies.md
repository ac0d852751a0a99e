# S2400: a group's replicas waited for each other's copies

**How it showed.** In wide seed 18 two moves into a group with four replicas left stayed in `PHASE_COPYING` for good. Nothing was lost.

**The cause.** A replica fetches only a few large copies at a time (`MaxPulls`, here 1), and prefers those that it has begun. A copy that was near its end kept its place, with empty rounds, until its mirror started.
A mirror starts once a majority is near. Two replicas had begun with one move and a third with the other, so neither had its majority. The default of 4 places allows the same with more moves.

**The fix** ([`puller.go`](../../internal/replica/transfer/puller.go)). A copy that only keeps up takes no place. It has one again when its mirror starts.

**A wrong guess.** The new budget was suspected first. But the copies' accounts showed a share of 100%, and nine rounds a second.

**Not chosen.** To free the place only between two rounds: enough such copies would always have one in flight.

**The test.** `TestCopiesThatWaitForTheirMirrorsLeaveTheirPlacesToOthers`, in `transfer`. Without the fix, 4 of its 10 copies get near.

**What it costs.** The next copy starts a little earlier, beside those that keep up. That was not timed.

**Found by** the simulation.
