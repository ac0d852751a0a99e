package health

import (
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
)

// A call waits for its turn in three places: at a gateway, in a stream, and in a mailbox. Admission moves a backlog
// from the last of them to the first, so a group's own queues may be short while its clients wait for many seconds.
// A long wait in any of them is reported at the group of the service that is called.

// slowAfter is how long calls may wait in a queue that advances. It is the time after which one that doesn't is stalled.
const slowAfter = int64(stallAfter)

// checkSlowServices names the few services whose calls wait longest, unless another check has found why they wait.
func checkSlowServices(_ *view, g *group) {
	if !g.HasQuorum() {
		return
	}
	waits := slices.DeleteFunc(slices.Concat(g.leader().GetGatewayWaits(), g.Load.GetLongWaits()), func(w *control.LongWait) bool {
		return w.Nanos < slowAfter || slices.ContainsFunc(g.Load.GetBlocked(), func(b *control.BlockedService) bool {
			return b.Address == w.Address && b.Nanos >= int64(stallAfter)
		})
	})
	for _, w := range control.Longest(waits) {
		if w.Gateway != nil {
			g.report(apiv1.Problem_PROBLEM_CALLS_SLOW, "%s has %d calls waiting at gateway %d, the first for %v",
				w.Address, w.Calls, w.GetGateway(), seconds(w.Nanos))
		} else {
			g.report(apiv1.Problem_PROBLEM_CALLS_SLOW, "%s has %d calls waiting in the group, and a further one would wait about %v",
				w.Address, w.Calls, seconds(w.Nanos))
		}
	}
}

// checkSlowStreams finds the streams that a group sends which advance, but are far behind.
func checkSlowStreams(v *view, g *group) {
	for _, b := range g.leader().GetStreams() {
		if b.AgeNanos < slowAfter || b.StalledNanos >= int64(stallAfter) || !g.HasQuorum() {
			continue
		}
		if receiver := v.find(b.Group); receiver != nil && receiver.HasQuorum() {
			receiver.report(apiv1.Problem_PROBLEM_CALLS_SLOW, "%d bytes from %s have waited up to %v for it to take them",
				b.Bytes, nameOf(g.Group.Group), seconds(b.AgeNanos))
		}
	}
}
