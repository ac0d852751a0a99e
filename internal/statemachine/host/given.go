package host

import (
	"encoding/binary"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// An outcome may be in the custody of a group that is only passing it on, and be destroyed with that. So the callee keeps a copy in
// its space, and sends that again if an inquiry names the call (retire.go). Each call says up to which number its caller has had all
// outcomes, and so does a caller's consent to be forgotten. Most copies are therefore gone before a checkpoint.
//
// One call that stays unanswered holds that number back. So a callee with many copies asks their caller which outcomes it lacks, and drops
// the rest. No copy is dropped for its room: what is left is a few small ones for each caller, and about as many as were lately on their
// way, which the streams and mailboxes bound. They outlast a delete (deletion.go).

// given is the places of the copies for one caller, mostly in the order in which the outcomes were sent. The caller has been asked about those before the third.
type given struct{ first, next, asked uint64 }

// leastToAsk is how many new copies of small outcomes are worth a question, unless they lie in the disks' reserve.
const leastToAsk = 16

func (w *shard) givenKey(caller grid.ServiceID, place uint64) []byte {
	w.copyKey = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(w.copyKey[:0], tagGiven), uint32(caller)), place)
	return w.copyKey
}

func readGiven(value []byte) (number uint64, status grid.Status, body []byte) {
	r := wire.Read(value)
	return r.Uint(), grid.Status(r.Uint()), r.Rest()
}

func (w *shard) keepGiven(s *service, to *asker, status grid.Status, body []byte) {
	c, ok := s.callers.get(callerID(to.service))
	if !ok || c.askAt == grid.Never {
		return
	}
	w.copyValue = append(wire.Uint(wire.Uint(emptied(w.copyValue), to.number), status), body...)
	w.writeGiven(s, to.service, c.next)
	c.next++
	s.callers.put(s, callerID(to.service), c)
}

// writeGiven puts shard.copyValue in a free place.
func (w *shard) writeGiven(s *service, to grid.ServiceID, place uint64) {
	key := w.givenKey(to, place)
	size := int64(len(key) + len(w.copyValue))
	s.insert(key, w.copyValue)
	s.givenBytes, w.written = s.givenBytes+size, w.written+size
	w.charge(outcomeWork, 0) // the price of sending the body covers this
}

// askWhichLack follows an outcome, so that the caller has had those that came straight. While it doesn't answer, it is asked ever more seldom.
func (w *shard) askWhichLack(s *service, to grid.ServiceID, body []byte) {
	c, _ := s.callers.get(callerID(to))
	copies, unasked := c.next-c.first, c.next-max(c.first, c.asked)
	worth := unasked >= max(1, copies/2) && (unasked >= leastToAsk || len(body) > w.limits.SmallReplyBytes.Get() || !w.diskAllows(diskspace.Growth))
	if worth && (w.limits.GivenOutcomes.Reached(int(copies)) || s.givenBytes > w.shelfRoom()) {
		c.asked = c.next
		s.callers.put(s, callerID(to), c)
		w.send(&grid.Message{Kind: grid.KindWhichLack, To: to, From: s.id, Number: c.next})
	}
}

func (w *shard) onWhichLack(s *service, m *grid.Message) {
	lacks := map[uint64]bool{}
	for number, p := range s.pending.rows.all {
		if p.callee == m.From {
			lacks[uint64(number)] = true
		}
	}
	w.charge(s.pending.len()*reviewWork, 0)
	w.send(&grid.Message{Kind: grid.KindLacks, To: m.From, From: s.id, Number: m.Number, Body: appendNumbers(wire.Uint(nil, s.lastCall), lacks)})
}

// onLacks looks at one step's worth of the copies that were asked about, and reports whether that was all. If not, m.After is where to go on.
// One that is still needed stays where it is, since it may be large and be needed for long. What the answer says stays true, however
// late it comes, and of a copy in any place.
func (w *shard) onLacks(s *service, m *grid.Message) (done bool) {
	c, ok := s.callers.get(callerID(m.From))
	if !ok {
		return true
	}
	r := wire.Read(m.Body)
	latest, lacks := r.Uint(), readNumbers(r.Rest())
	needed := func(value []byte) bool {
		number, _, _ := readGiven(value)
		return number > latest || lacks[number]
	}
	place := max(m.After, c.first)
	for seen := 0; place < min(m.Number, c.next) && (seen < 2 || !w.tasksDone()); seen++ {
		value, _ := w.store.Get(s.space, w.givenKey(m.From, place))
		switch size := len(value); {
		case needed(value):
			w.charge(outcomeWork, size*readByteWork)
			place++
		case place == c.first:
			w.dropGiven(s, m.From, &c, ^uint64(0))
			place++
		default: // the places have no gaps, so it is the last that has to go
			last, _ := w.store.Get(s.space, w.givenKey(m.From, c.next-1))
			if !needed(last) {
				c.next--
				w.eraseGiven(s, m.From, c.next)
				break
			}
			if len(last) <= max(size, 2*w.limits.SmallReplyBytes.Get()) || w.diskAllows(diskspace.Growth) {
				w.copyValue = append(emptied(w.copyValue), last...)
				c.next, c.asked = c.next-1, min(c.asked, place)
				w.eraseGiven(s, m.From, c.next)
				w.eraseGiven(s, m.From, place)
				w.writeGiven(s, m.From, place)
				w.charge(0, len(w.copyValue)*writeByteWork)
			}
			w.charge(outcomeWork, size*readByteWork)
			place++
		}
	}
	w.charge(len(lacks)*reviewWork, 0)
	c.asked, m.After = min(c.asked, c.next), place
	s.callers.put(s, callerID(m.From), c)
	if place < min(m.Number, c.next) {
		return false
	}
	w.askWhichLack(s, m.From, nil) // no further outcome may come to ask about the rest
	return true
}

func (w *shard) eraseGiven(s *service, from grid.ServiceID, place uint64) {
	key := w.givenKey(from, place)
	value, _ := w.store.Get(s.space, key)
	w.charge(outcomeWork, len(value)*undoByteWork)
	sum := store.SumOf(key, value)
	s.erase(key, sum)
	s.givenBytes -= sum.Bytes
}

// dropGiven drops a caller's oldest copy if its number is at most this, and reports whether it did.
func (w *shard) dropGiven(s *service, from grid.ServiceID, c *caller, upTo uint64) bool {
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
func (w *shard) confirmGiven(s *service, from grid.ServiceID, c *caller, upTo uint64) {
	for dropped := 0; c.first < c.next && (dropped < 2 || !w.tasksDone()) && w.dropGiven(s, from, c, upTo); {
		dropped++
	}
}

// sendGiven sends again the copies of those of a caller's calls that are in a set, and takes them out of it.
func (w *shard) sendGiven(s *service, from grid.ServiceID, wanted map[uint64]bool) {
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
func (w *shard) noteReceived(s *service, to grid.ServiceID, c *callee) {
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
