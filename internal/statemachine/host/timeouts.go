package host

import (
	"fmt"

	"meridian/internal/protocol/grid"
)

// A timeout is a timer that belongs to a deferred reply, and takes the place of MaxReplyWait. It is stored, charged, moved and tried
// again like any timer, but is named by its ticket, so the service can neither cancel nor replace it. The two end together:
//
//   - The ticket doesn't expire while its timeout is there, unless the service is deleted.
//   - A reply removes the timeout.
//   - If the timeout's handler succeeds or rejects its message, and has not replied, the caller is told NoReply.
//
// A service may have as many as it has tickets, so they don't count toward MaxTimers. Its share of the records' memory bounds them.

var errFarTimeout = fmt.Errorf("a deferred reply's timeout is at most %v ahead", grid.MaxReplyTimeout)

func (t *handler) DeferUntil(at int64, method, body []byte) (uint64, error) {
	if grid.Time(at) > t.service.calendar.Add(grid.MaxReplyTimeout) {
		return 0, errFarTimeout
	}
	ticket, err := t.Defer()
	if err != nil {
		return 0, err
	}
	return ticket, t.setTimer(timerName{ticket: t.ticket}, at, method, body)
}

func (s *service) hasTimeout(id ticketID) bool {
	_, ok := s.timers.get(timerName{ticket: id})
	return ok
}

// longCalls finds the tickets of clients' calls that have timeouts. It is derived.
//
// Such a call can outlast its record: a session's outcomes go in order, so a full service drops the record to reach those behind it
// (keptFullBy). The ticket then stands for the call. Its session is kept meanwhile, so that the name can't come to mean another call.
type longCalls struct {
	tickets   map[clientCallID]ticketID
	bySession map[sessionID]int
}

func (l *longCalls) add(call clientCallID, id ticketID) {
	if l.tickets == nil {
		*l = longCalls{map[clientCallID]ticketID{}, map[sessionID]int{}}
	}
	l.tickets[call] = id
	l.bySession[call.session]++
}

// remove reports whether the ticket was there.
func (l *longCalls) remove(call clientCallID, id ticketID) bool {
	if l.tickets[call] != id {
		return false
	}
	if delete(l.tickets, call); len(l.tickets) == 0 {
		*l = longCalls{} // maps don't shrink
	} else if l.bySession[call.session]--; l.bySession[call.session] == 0 {
		delete(l.bySession, call.session)
	}
	return true
}

// noteLongCall is given each ticket that is new, or has been read from the store.
func (s *service) noteLongCall(id ticketID, to asker) {
	if to.service == 0 && s.hasTimeout(id) {
		s.longCalls.add(clientCallID{to.session, to.number}, id)
	}
}

// concludeLongCall answers a call whose record has gone. The outcome is kept like one that has had its time.
func (w *shard) concludeLongCall(s *service, to asker, status grid.Status, body []byte) {
	call, o := clientCallID{to.session, to.number}, outcome{status: status, route: w.host.rows[s.id].Route, stamp: to.stamp, body: body}
	s.shelveOutcome(call, o)
	w.answer(s, to.gateway, call, o)
}
