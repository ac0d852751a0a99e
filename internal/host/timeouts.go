package host

import (
	"fmt"

	"meridian/internal/grid"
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
