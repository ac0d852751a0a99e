package host

import (
	"math/bits"
	"slices"

	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/mailbox"
)

// A partition's queues are served in order of arrival, which costs nothing while they are short. A long one is put in another order
// about once in each LongWait, so that one instance's backlog holds up the others for no longer than that. A gateway's own backlog
// is shared out in the same way: see router/instances.go.

// shareTurns comes before a partition takes a message from a queue.
func (w *shard) shareTurns(s *service, q *mailbox.Queue) {
	const leastSteps = 32 // of all that wait: bounds the cost of each message, which is looked at again each time
	wait, longWait := q.Wait(w.env.Now), w.limits.LongWait.Get()
	if wait <= longWait || s.looksUp {
		return
	}
	steps := max(q.Len()/leastSteps, int(int64(q.Len())*int64(longWait)/int64(wait)), 1)
	period := uint64(1) << (bits.Len(uint(steps)) - 1)
	due := (s.handled*0x9e3779b97f4a7c15>>32)%period == 0 // the two queues may take their steps in a rhythm
	if !due || slices.ContainsFunc(w.host.migrations, func(m waitingMigration) bool { return m.service == s }) {
		return
	}
	w.env.Note("instances take turns")
	w.ledger.Charge(q.Len()*budgets.ReviewWork, 0)
	q.Rearrange(instances.TakeTurns)
}
