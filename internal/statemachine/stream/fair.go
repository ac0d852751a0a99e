package stream

import (
	"encoding/binary"
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A stream is in order, so a message waits for all that is ahead of it. A stream is therefore kept short. Once it has
// LongStreamBytes, the services' messages wait in a queue for each sender, and the queues take turns as slices are
// acknowledged. A sender that has little to send doesn't wait for a turn, and control messages never do.
//
// Each sender's messages stay in order. Nothing else depends on the order of a stream: internal/testing/model checks that.

// senders holds what waits for its place on one stream.
type senders struct {
	queues map[grid.ServiceID]*queue
	turns  []*queue // the same, in the order of their next turns
	bytes  int      // in all of them

	// A round lasts until all that was on the stream at its start has been acknowledged.
	roundEnd uint64
	passed   map[grid.ServiceID]int // bytes that each sender has sent in this round without waiting
	served   int                    // bytes that the queues have sent in it
}

// A queue is one sender's waiting messages. It is never empty.
type queue struct {
	sender grid.ServiceID
	runs   []run
	bytes  int
}

// A run is for one turn, and is encoded like a slice. Bytes are only ever appended to it.
type run struct {
	id   uint64
	data []byte
}

// spareSenders is how many more senders a round leaves room for than it has seen.
const spareSenders = 4

// leastRoundBytes is what a backlog may send in a round, however short a stream is kept. A round takes a round trip and
// a commit at each end, and a turn may be one small message.
const leastRoundBytes = 512

// SendFor is Send for a message that may wait for other senders' messages, and be passed by them. It reports whether it waits.
func (s *Set) SendFor(sender grid.ServiceID, to grid.GroupID, message []byte) (waits bool) {
	e, long := s.touch(to), &s.limits.LongStreamBytes
	switch w := &e.senders; {
	case w.bytes == 0 && !long.Reached(e.bytes):
		s.Send(to, message)
	case w.queues[sender] == nil && w.passed[sender]+len(message) <= long.Get()/(len(w.passed)+len(w.turns)+spareSenders):
		w.pass(sender, len(message))
		s.Send(to, message)
	default:
		q := s.queueOf(e, sender)
		if n := len(q.runs); n == 0 || s.limits.SliceBytes.Reached(max(len(q.runs[n-1].data), len(message))) {
			// A sender that has filled a run may have a whole mailbox to forward, and growing each run would copy that again.
			q.runs = append(q.runs, run{e.newID(), make([]byte, 0, min(q.bytes, s.limits.SliceBytes.Get())+len(message)+binary.MaxVarintLen32)})
		}
		last := &q.runs[len(q.runs)-1]
		before := len(last.data)
		last.data = wire.Bytes(last.data, message)
		w.count(q, len(last.data)-before)
		return true
	}
	return false
}

func (w *senders) pass(sender grid.ServiceID, bytes int) {
	if w.passed == nil {
		w.passed = map[grid.ServiceID]int{}
	}
	w.passed[sender] += bytes
}

func (w *senders) count(q *queue, bytes int) { q.bytes, w.bytes = q.bytes+bytes, w.bytes+bytes }

func (s *Set) queueOf(e *ends, sender grid.ServiceID) *queue {
	w := &e.senders
	if len(w.turns) == 0 {
		w.queues, s.long = map[grid.ServiceID]*queue{}, append(s.long, e)
	}
	if w.queues[sender] == nil {
		w.queues[sender] = &queue{sender: sender}
		w.turns = append(w.turns, w.queues[sender])
	}
	return w.queues[sender]
}

// refill follows an acknowledgement. Other messages may keep the stream long by themselves, so in each round the queues
// may send half of LongStreamBytes whatever its length.
func (s *Set) refill(e *ends) {
	w, long := &e.senders, &s.limits.LongStreamBytes
	begins := e.acked >= w.roundEnd
	if begins {
		w.passed, w.served = nil, 0
	}
	for w.bytes > 0 && (!long.Reached(e.bytes) || 2*w.served < long.Get() || w.owesLeastRound()) {
		s.serveNext(e)
	}
	if begins {
		w.roundEnd = s.Mark(e.peer)
	}
}

// owesLeastRound reports whether a backlog has yet to get leastRoundBytes in this round. A few messages are no backlog, and keep
// their pace: while those wait, their senders put no further questions on a slow stream.
func (w *senders) owesLeastRound() bool {
	return w.served < leastRoundBytes && w.bytes > leastRoundBytes
}

func (s *Set) serveNext(e *ends) {
	w := &e.senders
	q := w.turns[0]
	id, data := q.runs[0].id, q.runs[0].data
	w.turns[0], w.turns, q.runs[0], q.runs = nil, w.turns[1:], run{}, q.runs[1:]
	w.count(q, -len(data))
	if w.served += len(data); len(q.runs) > 0 {
		w.turns = append(w.turns, q)
	} else if delete(w.queues, q.sender); len(w.turns) == 0 {
		w.queues, s.long = nil, slices.DeleteFunc(s.long, func(other *ends) bool { return other == e })
	}
	if s.limits.SliceBytes.Reached(max(len(e.open), len(data))) {
		s.closeSlice(e)
	}
	if s.limits.SliceBytes.Reached(len(data)) {
		s.addSlice(e, id, data)
	} else {
		e.open = append(e.open, data...)
		e.disk.release(id)
	}
	e.bytes += len(data)
}

// Waiting returns the bytes of a sender's messages that wait for their place on the stream to a group.
func (s *Set) Waiting(sender grid.ServiceID, to grid.GroupID) int {
	if e := s.peers[to]; e != nil && e.senders.queues[sender] != nil {
		return e.senders.queues[sender].bytes
	}
	return 0
}

// Long yields the groups toward which some messages wait, in no order that may be relied on.
func (s *Set) Long(yield func(grid.GroupID) bool) {
	for _, e := range s.long {
		if !yield(e.peer) {
			return
		}
	}
}

func (w *senders) save(v *saver) {
	b := wire.Uint(wire.Uint(wire.Uint(nil, w.roundEnd), w.served), len(w.passed))
	for _, sender := range slices.Sorted(maps.Keys(w.passed)) {
		b = wire.Uint(wire.Uint(b, sender), w.passed[sender])
	}
	v.add(wire.Uint(b, len(w.turns)))
	for _, q := range w.turns {
		v.add(wire.Uint(wire.Uint(nil, q.sender), len(q.runs)))
		for _, run := range q.runs {
			v.piece(nil, run.id, run.data)
		}
	}
}

func (s *Set) loadSenders(e *ends, r loader) {
	w := &e.senders
	w.roundEnd, w.served = r.Uint(), int(r.Uint())
	for range r.Count() {
		w.pass(grid.ServiceID(r.Uint()), int(r.Uint()))
	}
	for range r.Count() {
		sender := grid.ServiceID(r.Uint())
		for range r.Count() {
			q := s.queueOf(e, sender)
			id, data := r.piece()
			q.runs = append(q.runs, run{id, data})
			w.count(q, len(data))
		}
	}
}
