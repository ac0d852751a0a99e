package host

import (
	"math/bits"

	"slices"

	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/instances"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/host/timers"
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
	due := s.drawForStep()%period == 0
	if !due || slices.ContainsFunc(w.host.migrations, func(m waitingMigration) bool { return m.service == s }) {
		return
	}
	w.env.Note("instances take turns")
	w.ledger.Charge(q.Len()*budgets.ReviewWork, 0)
	q.Rearrange(instances.TakeTurns)
}

// drawForStep returns a number that has no rhythm, as the kinds of work that take a service's steps may have.
func (s *service) drawForStep() uint64 { return s.handled * 0x9e3779b97f4a7c15 >> 32 }

// shareTimers returns the timer that a partition is to run, given the one that has been due for longest. Each instance's timers run in their
// order. But those of one may be behind for ever, so then some steps go to an instance that is drawn from those with a timer due.
func (w *shard) shareTimers(s *service, first timers.Place) timers.Place {
	const drawPeriod = 8 // steps, of which one is drawn
	behind, draw := first.DueAt < s.calendar.Add(-w.limits.LongWait.Get()), s.drawForStep()
	if !behind || draw%drawPeriod != 0 || s.looksUp {
		return first
	}
	w.ledger.Charge(budgets.RecordWork, 0)
	return s.timers.DrawDue(s.calendar, draw/drawPeriod)
}
