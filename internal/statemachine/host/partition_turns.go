package host

import (
	"math/bits"
	"slices"

	"meridian/internal/protocol/grid"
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

// shareTimers returns the timer that a partition is to run, given its first and that one's time. Each instance's timers run in their
// order. But those of one may be behind for ever, so then some steps go to an instance that is drawn from those with a timer due.
func (w *shard) shareTimers(s *service, first timers.Name, at grid.Time) timers.Name {
	const (
		drawPeriod  = 8   // steps, of which one is drawn
		leastTimers = 256 // that are looked at for that
	)
	behind, draw := at < s.calendar.Add(-w.limits.LongWait.Get()), s.drawForStep()
	if !behind || draw%drawPeriod != 0 || s.looksUp {
		return first
	}
	// A draw looks twice as far half as often. So it can reach any instance, and its mean cost grows only with the logarithm of their number.
	reach := int64(leastTimers) << bits.LeadingZeros32(uint32(draw)|1)
	firsts, seen, looked := []timers.Name{first}, map[string]bool{s.instanceOf(first): true}, 0
	for name := range s.timers.Until(s.calendar) {
		if key := s.instanceOf(name); !seen[key] {
			if seen[key] = true; s.timers.Find(name).NotBefore <= s.calendar {
				firsts = append(firsts, name)
			}
		}
		if looked++; int64(looked) == reach {
			break
		}
	}
	w.ledger.Charge(looked*budgets.ReviewWork, 0)
	return firsts[draw/drawPeriod%uint64(len(firsts))]
}

// instanceOf returns the key of the instance that has one of a partition's timers or timeouts.
func (s *service) instanceOf(name timers.Name) string {
	if name.Ticket != 0 {
		return s.tickets.Owner(name.Ticket)
	}
	key, _, _ := name.Instance()
	return key
}
