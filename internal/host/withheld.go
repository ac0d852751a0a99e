package host

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian/internal/diskspace"
	"meridian/internal/grid"
	"meridian/internal/machine"
)

// A service's call may bring a large reply that was put off, for a third service which has no room. To set that call aside would have
// its caller wait for another's trouble. So the reply is withheld: only its copy is written (given.go), and it is sent from
// that when there is room. The copy moves with the service, outlasts a delete, and stays until its caller has had the outcome.
//
// The ticket stays until then too, so that an inquiry finds the reply still to come. It can't expire, or be replied to again.

// A withholding is the part of a ticket that is set once its reply is withheld.
type withholding struct {
	bytes int       // of the reply, or 0
	place uint64    // of its copy
	since grid.Time // in the service's clock
}

// A withheldReply names such a ticket in service.withheld, which is in order.
type withheldReply struct {
	to     grid.ServiceID
	number uint64
	ticket ticketID
}

func (a withheldReply) compare(b withheldReply) int {
	return cmp.Or(cmp.Compare(a.to, b.to), cmp.Compare(a.number, b.number), cmp.Compare(a.ticket, b.ticket))
}

// mayWithhold is for a reply that has no room. Timers, outcomes and clients' calls can be tried again without holding anything up.
func (t *handler) mayWithhold(to *asker, body []byte) bool {
	s, w := t.service, t.service.crew
	return t.asker != nil && t.asker.service != 0 && t.asker.service != to.service && keepsGiven(s.callers.get(callerID(to.service))) &&
		w.diskAllows(diskspace.Growth) && !w.limits.MaxSavedBytes.Exceeded(s.givenBytes+int64(t.spent+len(body)))
}

func (w *crew) withhold(s *service, id ticketID, body []byte) {
	w.env.Note("reply withheld")
	t, _ := s.tickets.get(id)
	c, _ := s.callers.get(callerID(t.service))
	t.withheld = withholding{len(body), c.next, s.clock}
	w.keepGiven(s, &t.asker, grid.Replied, body)
	s.tickets.put(s, id, t)
	r := withheldReply{t.service, t.number, id}
	i, _ := slices.BinarySearchFunc(s.withheld, r, withheldReply.compare)
	s.withheld = slices.Insert(s.withheld, i, r)
	w.withheld++
	s.chargeWrite(len(body))
	w.charge(recordWork, len(body)*writeByteWork)
	w.trace = machine.Mix(w.trace, xxh3.HashSeed(body, uint64(id)))
}

// firstWithheld returns the index of the first reply that is not before this call's.
func (s *service) firstWithheld(to grid.ServiceID, number uint64) int {
	i, _ := slices.BinarySearchFunc(s.withheld, withheldReply{to: to, number: number}, withheldReply.compare)
	return i
}

// copyMoved follows the copy of a call's outcome to a new place, if that is withheld.
func (s *service) copyMoved(to grid.ServiceID, number, place uint64) {
	if i := s.firstWithheld(to, number); i < len(s.withheld) && s.withheld[i].to == to && s.withheld[i].number == number {
		t, _ := s.tickets.get(s.withheld[i].ticket)
		t.withheld.place = place
		s.tickets.put(s, s.withheld[i].ticket, t)
	}
}

// findWithheld returns the index of some caller's first reply that has room, or -1.
func (w *crew) findWithheld(s *service, clock grid.Time) int {
	for i := 0; i < len(s.withheld) && s.nextLook() <= clock; i = s.firstWithheld(s.withheld[i].to+1, 0) {
		if t, _ := s.tickets.get(s.withheld[i].ticket); s.fits(room{t.service, t.withheld.bytes}) {
			return i
		}
		w.charge(reviewWork, 0)
	}
	return -1
}

func (w *crew) sendWithheld(s *service, i int) {
	id := s.withheld[i].ticket
	t, _ := s.tickets.get(id)
	s.tickets.remove(s, id)
	s.withheld = slices.Delete(s.withheld, i, i+1)
	w.withheld--
	value, _ := w.store.Get(s.space, w.givenKey(t.service, t.withheld.place))
	w.charge(recordWork, len(value)*readByteWork)
	if number, status, body := readGiven(value); number == t.number {
		w.sendOutcome(s, &t.asker, status, body)
		w.askWhichLack(s, t.service, body)
	} else { // the caller has said that it waits no more. The place only saves a search, and no reply is staked on it
		w.sendGiven(s, t.service, map[uint64]bool{t.number: true})
	}
}

// withholdsLong reports whether some reply has been withheld for longer than ReplyGap.
func (s *service) withholdsLong() bool {
	return slices.ContainsFunc(s.withheld, func(r withheldReply) bool {
		t, _ := s.tickets.get(r.ticket)
		return s.crew.env.Now.Add(s.shift).Sub(t.withheld.since) > s.crew.limits.ReplyGap.Get()
	})
}
