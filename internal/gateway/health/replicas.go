package health

import (
	"time"

	apiv1 "meridian/api/v1"
)

// gaveWayShownFor is brief, since nothing waits any longer. The replica's log keeps the reason.
const gaveWayShownFor = 20 * time.Second

// checkSlowReplicas names the replicas that answer and vote, but are far slower than their peers.
func checkSlowReplicas(_ *view, g *group) {
	millis := func(nanos int64) time.Duration { return time.Duration(nanos).Round(time.Millisecond) }
	for _, s := range g.leader().GetSlow() {
		problem := apiv1.Problem_PROBLEM_REPLICA_SLOW
		if s.AgeNanos < int64(stallAfter) {
			problem = remark
		}
		g.report(problem, "replica %d is slow: it waits %v for %s, far longer than its peers", s.Replica, millis(s.DelayNanos), s.WaitsFor)
	}
	for _, h := range g.Replicas {
		if s := h.GetGaveWay(); s != nil && s.AgeNanos < int64(gaveWayShownFor) {
			g.report(remark, "replica %d gave up the lead %v ago, for being slow: calls waited %v for %s", s.Replica, seconds(s.AgeNanos), millis(s.DelayNanos), s.WaitsFor)
		}
	}
}
