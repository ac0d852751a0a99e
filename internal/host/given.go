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
// One call that stays unanswered holds that number back. So a callee with many copies asks their caller which outcomes it lacks, and drops
// the rest. No copy is dropped for its room: what is left is a few small ones for each caller, and about as many as were lately on their
// way, which the streams and mailboxes bound. They outlast a delete (burial.go).

// given is the places of the copies for one caller, in the order in which the outcomes were sent. The caller has been asked about those before the third.
type given struct{ first, next, asked uint64 }

// leastToAsk is how many new copies of small outcomes are worth a question, unless they lie in the disks' reserve.
const leastToAsk = 16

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
	if !ok || c.askAt == grid.Never {
		return
	}
	w.copyValue = append(wire.Uint(wire.Uint(emptied(w.copyValue), to.number), status), body...)
	w.addGiven(s, to.service, &c)
	s.callers.put(s, callerID(to.service), c)
}

// addGiven makes crew.copyValue a caller's newest copy.
func (w *crew) addGiven(s *service, to grid.ServiceID, c *caller) {
	key := w.givenKey(to, c.next)
	size := int64(len(key) + len(w.copyValue))
	s.insert(key, w.copyValue)
	c.next, s.givenBytes, w.written = c.next+1, s.givenBytes+size, w.written+size
	w.charge(outcomeWork, 0) // the price of sending the body covers this
}

// askWhichLack follows an outcome, so that the caller has had those that came straight. While it doesn't answer, it is asked ever more seldom.
func (w *crew) askWhichLack(s *service, to grid.ServiceID, body []byte) {
	c, _ := s.callers.get(callerID(to))
	copies, unasked := c.next-c.first, c.next-max(c.first, c.asked)
	worth := unasked >= max(1, copies/2) && (unasked >= leastToAsk || len(body) > w.limits.SmallReplyBytes.Get() || !w.diskAllows(diskspace.Growth))
	if worth && (w.limits.GivenOutcomes.Reached(int(copies)) || s.givenBytes > w.shelfRoom()) {
		c.asked = c.next
		s.callers.put(s, callerID(to), c)
		w.send(&grid.Message{Kind: grid.KindWhichLack, To: to, From: s.id, Number: c.next})
	}
}

func (w *crew) onWhichLack(s *service, m *grid.Message) {
	lacks := map[uint64]bool{}
	for number, p := range s.pending.rows.all {
		if p.callee == m.From {
			lacks[uint64(number)] = true
		}
	}
	w.charge(s.pending.len()*reviewWork, 0)
	w.send(&grid.Message{Kind: grid.KindLacks, To: m.From, From: s.id, Number: m.Number, Body: appendNumbers(wire.Uint(nil, s.lastCall), lacks)})
}

// onLacks drops one step's worth of the copies that were asked about, and reports whether that was all. One that is still needed goes
// to the back. What the answer says stays true, however late it comes.
func (w *crew) onLacks(s *service, m *grid.Message) (done bool) {
	c, ok := s.callers.get(callerID(m.From))
	if !ok {
		return true
	}
	r, before := wire.Read(m.Body), s.givenBytes
	latest, lacks, end := r.Uint(), readNumbers(r.Rest()), min(m.Number, c.asked, c.next)
	for dropped := 0; c.first < end && (dropped < 2 || !w.choresDone()); dropped++ {
		value, _ := w.store.Get(s.space, w.givenKey(m.From, c.first))
		if number, _, _ := readGiven(value); number > latest || lacks[number] {
			w.copyValue = append(emptied(w.copyValue), value...)
			w.charge(0, len(value)*writeByteWork)
			w.addGiven(s, m.From, &c)
		}
		w.dropGiven(s, m.From, &c, ^uint64(0))
	}
	w.charge(len(lacks)*reviewWork, 0)
	s.callers.put(s, callerID(m.From), c)
	if s.givenBytes < before { // no further outcome may come to ask about the rest
		w.askWhichLack(s, m.From, nil)
	}
	return c.first >= end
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
	for dropped := 0; c.first < c.next && (dropped < 2 || !w.choresDone()) && w.dropGiven(s, from, c, upTo); {
		dropped++
	}
}

// sendGiven sends again the copies of those of a caller's calls that are in a set, and takes them out of it.
func (w *crew) sendGiven(s *service, from grid.ServiceID, wanted map[uint64]bool) {
	c, _ := s.callers.get(callerID(from))
	for place := c.first; place < c.next; place++ {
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
