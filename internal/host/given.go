package host

import (
	"encoding/binary"

	"meridian/internal/diskspace"
	"meridian/internal/grid"
	"meridian/internal/store"
	"meridian/internal/wire"
)

// An outcome may be in the custody of a group that is only passing it on, and be destroyed with that. So the callee keeps a copy in
// its space, and sends that again if an inquiry names the call (retire.go). Each call says up to which number its caller has had all
// outcomes, and so does a caller's consent to be forgotten. Most copies are therefore gone before a checkpoint.
//
// No call is refused for the sake of a copy. One that has no room takes that of its caller's oldest, or is not made.

// given is the places of the copies for one caller, in the order in which the outcomes were sent.
type given struct{ first, next uint64 }

func (w *crew) givenKey(caller grid.ServiceID, place uint64) []byte {
	w.copyKey = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(w.copyKey[:0], tagGiven), uint32(caller)), place)
	return w.copyKey
}

func readGiven(value []byte) (number uint64, status grid.Status, body []byte) {
	r := wire.Read(value)
	return r.Uint(), grid.Status(r.Uint()), r.Rest()
}

func (w *crew) keepGiven(s *service, to *asker, status grid.Status, body []byte) {
	c, ok := s.callers.get(callerID(to.service))
	if !ok || c.askAt == grid.Never || s.deleted || !w.diskAllows(diskspace.Growth) {
		return
	}
	w.copyValue = append(wire.Uint(wire.Uint(emptied(w.copyValue), to.number), status), body...)
	size := int64(len(w.givenKey(0, 0)) + len(w.copyValue))
	full := func() bool {
		return w.limits.ShelfBytes.Exceeded(s.givenBytes+size) || w.limits.GivenOutcomes.Reached(int(c.next-c.first))
	}
	for c.first < c.next && full() && !w.limits.ShelfBytes.Exceeded(size) {
		w.dropGiven(s, to.service, &c, ^uint64(0))
	}
	if !full() {
		s.insert(w.givenKey(to.service, c.next), w.copyValue)
		c.next, s.givenBytes, w.written = c.next+1, s.givenBytes+size, w.written+size
		w.charge(outcomeWork, 0) // the price of sending the body covers this
	}
	s.callers.put(s, callerID(to.service), c)
}

// dropGiven drops a caller's oldest copy if its number is at most this, and reports whether it did.
func (w *crew) dropGiven(s *service, from grid.ServiceID, c *caller, upTo uint64) bool {
	key := w.givenKey(from, c.first)
	value, _ := w.store.Get(s.space, key)
	w.charge(outcomeWork, len(value)*undoByteWork)
	if number, _, _ := readGiven(value); number > upTo {
		return false
	}
	sum := store.SumOf(key, value)
	s.erase(key, sum)
	c.first, s.givenBytes = c.first+1, s.givenBytes-sum.Bytes
	return true
}

// confirmGiven drops the copies that a caller no longer needs, or one step's worth. Its record has to be put back.
func (w *crew) confirmGiven(s *service, from grid.ServiceID, c *caller, upTo uint64) {
	if s.deleted { // they go with its space
		c.first = c.next
	}
	for dropped := 0; c.first < c.next && (dropped < 2 || !w.choresDone()) && w.dropGiven(s, from, c, upTo); {
		dropped++
	}
}

// sendGiven sends again the copies of those of a caller's calls that are in a set, and takes them out of it.
func (w *crew) sendGiven(s *service, from grid.ServiceID, wanted map[uint64]bool) {
	c, _ := s.callers.get(callerID(from))
	for place := c.first; place < c.next && !s.deleted; place++ {
		value, _ := w.store.Get(s.space, w.givenKey(from, place))
		w.charge(outcomeWork, len(value)*readByteWork)
		if number, status, body := readGiven(value); wanted[number] {
			w.env.Note("outcome sent again from its copy")
			w.sendOutcome(s, &asker{service: from, number: number}, status, body)
			delete(wanted, number)
		}
	}
}

// noteReceived moves a callee's record on over the calls that have ended. Those to other callees lie between them.
func (w *crew) noteReceived(s *service, to grid.ServiceID, c *callee) {
	if c.calls == 0 {
		c.received = s.lastCall - 1
	}
	for tried := 0; c.received < s.lastCall-1 && !w.limits.ReceivedSearch.Reached(tried); tried++ {
		if p, unanswered := s.pending.get(callNumber(c.received + 1)); unanswered && p.callee == to {
			return
		}
		w.charge(reviewWork, 0)
		c.received++
	}
}
