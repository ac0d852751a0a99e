package replica

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A gateway that has listeners keeps one question open at each of their groups' leaders: which topics have changed since an entry?
// The leader answers as soon as it has a headline, and otherwise after a moment. So a group keeps nothing for a topic or a listener.
// The answer is only a hint: the gateway reads the events by queries. See package fanout.

// A newsQuestion waits on the machine lane.
type newsQuestion struct {
	gateway grid.NodeID
	after   uint64
	done    func(*control.Report)
}

// askForNews takes the place of the gateway's earlier question, which it has repeated or given up.
func (a *applier) askForNews(q *newsQuestion) {
	a.lane.Do(func() {
		a.awaitingNews = append(slices.DeleteFunc(a.awaitingNews, func(old *newsQuestion) bool { return old.gateway == q.gateway }), q)
		if a.tellNews(nil); slices.Contains(a.awaitingNews, q) {
			a.lane.After(a.r.cfg.Limits.Fanout.Hold.Use(), func() { a.tellNews(q) })
		}
	})
}

// tellNews answers the questions for which there are headlines, and one that is overdue. It is called after each entry.
func (a *applier) tellNews(overdue *newsQuestion) {
	if a.host == nil {
		a.awaitingNews = nil // their gateways ask again
		return
	}
	news := a.host.News()
	a.awaitingNews = slices.DeleteFunc(a.awaitingNews, func(q *newsQuestion) bool {
		if q != overdue && !news.Has(q.after) {
			return false
		}
		answer := &control.News{Through: a.machine.Index()}
		answer.Headlines, answer.Complete = news.After(q.after)
		a.onceVerified(q.done)(&control.Report{News: answer})
		return true
	})
	news.Trim(&a.r.cfg.Limits.Fanout.Headlines)
}
