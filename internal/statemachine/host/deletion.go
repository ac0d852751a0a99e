package host

import (
	"encoding/binary"
	"fmt"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// A deleted service goes on as one whose every handler rejects: it still keeps calls in order, absorbs outcomes, and
// tells a client that resends what its call did. Its data is freed by dropping its whole space, so its records are
// first copied to a new one. A deletion is the progress of that copy. It takes the service's turns, a page at a time, and
// the service does nothing else meanwhile.
//
// The copy must fit on the disk. If its large outcomes don't, the service keeps its old space until they do, or have expired.
// Its copies of outcomes (given.go) never expire, and a delete is how full disks get space back. So if those don't fit, the service is
// stripped first: what it keeps is only added up, and the rest is dropped from around it. It is buried when the copies fit, or have gone.
type deletion struct {
	from   []byte    // the next key to copy
	sum    store.Sum // of the new space
	strips bool      // nothing is copied
}

// unkept is all that scanKept leaves out, but for the head. A deleted service runs no handler and shelves nothing, so it never uses these keys.
var unkept = []store.Range{
	{From: []byte{tagBody}, To: []byte{tagBody + 1}},
	{From: []byte{tagOverdue}, To: []byte{tagData + 1}},
	{From: []byte{tagTimer}, To: []byte{tagTimeout + 1}},
}

// bury begins to free a deleted service's data. Thousands may be deleted in one entry, so even the first page waits for a turn.
func (h *Host) bury(s *service) {
	h.env.Note("deleted")
	s.deleted = true
	h.chargeBytes(s, -1)
	s.updateTimes()
	s.clearShelves()
	h.beginDeletion(s)
}

// beginDeletion claims the space for the copy. It is called between rounds, since shards would all count on the same.
func (h *Host) beginDeletion(s *service) {
	s.enlistIn(&s.ring().busy)
	if s.unsaved = true; !s.shard.mayBury(s) {
		h.env.Note("burial put off")
		s.sweepAt = s.clock
		return
	}
	s.deletion = &deletion{from: []byte{tagGiven}, strips: !s.shard.givenFit(s)}
	if !s.deletion.strips {
		h.disk.written += s.largeBytes + s.givenBytes
	}
	s.save()         // the records are copied from the store
	s.unsaved = true // the entry at hand may yet change the head
}

// mayBury reports whether the copy fits, or there is something to strip. The small outcomes always fit.
func (w *shard) mayBury(s *service) bool {
	return w.largeFit(s) && (!s.stripped || w.givenFit(s))
}

func (w *shard) largeFit(s *service) bool {
	return s.largeBytes == 0 || w.host.disk.usage().Spare(diskspace.LargeReply)-w.written >= s.savedBytes
}

func (w *shard) givenFit(s *service) bool {
	return s.givenBytes == 0 || w.host.disk.usage().Spare(diskspace.SmallOutcome)-w.written >= s.savedBytes+s.givenBytes
}

// retryDeletion is part of a sweep, and returns when it wants the next.
func (w *shard) retryDeletion(s *service) grid.Time {
	if !s.deleted || s.buried {
		return grid.Never
	}
	if s.leaving == nil && w.mayBury(s) {
		w.deletions = append(w.deletions, s)
	}
	return s.clock.Add(w.limits.SweepRest.Get())
}

// describeUnburied is for status.
func (h *Host) describeUnburied() []string {
	n := 0
	for s := range h.services {
		if s.deleted && !s.buried && !s.shard.largeFit(s) {
			n++
		}
	}
	if n == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d deleted services keep their space for up to %v, until their clients' large replies have expired", n, h.env.Limits.Client.OutcomeTTL.Get())}
}

// buryPage takes a step of a deletion between rounds.
func (h *Host) buryPage(s *service) {
	s.shard.charged = 0
	s.shard.buryPage(s)
	h.merge(s.shard)
}

func (w *shard) buryPage(s *service) {
	b := s.deletion
	var page, next []byte
	var claimed int64
	w.scanKept(s, b.from, func(key, value []byte) bool {
		if len(page) > 0 && w.tasksDone() {
			next = slices.Clone(key)
			return false
		}
		w.charge(recordWork, len(value)*writeByteWork)
		if key[0] == tagOutcome {
			claimed += s.ifLarge(value)
		} else if key[0] == tagGiven {
			claimed += int64(len(key) + len(value))
		}
		page = wire.Bytes(wire.Bytes(page, key), value)
		return true
	})
	for r := wire.Read(page); r.More(); {
		key, value := r.Bytes(), r.Bytes()
		if b.sum = b.sum.Plus(store.SumOf(key, value)); !b.strips {
			w.store.Insert(deletedSpace(s), key, value)
		}
	}
	if !b.strips {
		w.written += int64(len(page)) - claimed
	}
	if b.from = next; next != nil {
		w.env.Note("deleted in pages")
		return
	}
	if b.strips {
		w.env.Note("deleted service stripped")
		w.stripped, s.stripped = append(w.stripped, s.space), true
	} else {
		w.freed = append(w.freed, s.space)
		s.space, s.storedHead, s.buried = deletedSpace(s), store.Sum{}, true
	}
	s.sum, s.data, s.deletion = b.sum.Plus(s.storedHead), store.Sum{}, nil
	s.timers, s.timerOrder, s.timerBytes, s.timeouts, s.longCalls = records[timerName, timer]{}, nil, 0, 0, longCalls{}
	s.kept, s.keptOrder, s.keptCharge, s.keptBytes, s.failedTimers = records[keptID, keptOutcome]{}, nil, 0, 0, 0
	w.lackedRoom, s.lackedRoom = w.lackedRoom-s.lackedRoom, 0
	s.chargeRecords(s.recordBytes())
	s.sweepAt, s.unsaved = s.clock, true // which ends its deferred replies
}

// scanKept visits the records that a deleted service keeps, in order from a key on. A scan would step over all the
// timers and outcomes that have ended since the last compaction, and those can be large. So it leaves out the timers,
// and finds each outcome by its session.
func (w *shard) scanKept(s *service, from []byte, visit func(key, value []byte) bool) {
	more := true
	if from[0] == tagGiven {
		more, from = w.scanGiven(s, from, visit), []byte{tagOutcome}
	}
	if more && from[0] == tagOutcome {
		more, from = w.scanOutcomes(s, from, visit), []byte{tagCallee}
	}
	for _, span := range [...][2]byte{{tagCallee, tagTimer}, {tagTicket, tagTicket + 1}} {
		if from[0] < span[0] {
			from = span[:1]
		}
		if more {
			w.store.Scan(s.space, from, span[1:], func(key, value []byte) bool {
				more = key[0] == tagHead || visit(key, value)
				return more
			})
		}
	}
}

func (w *shard) callersWithCopies(s *service) (ids []callerID) {
	w.charge(s.callers.len()*reviewWork, 0)
	for id, c := range s.callers.rows.all {
		if c.first < c.next {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// scanGiven reports whether it has visited them all.
func (w *shard) scanGiven(s *service, from []byte, visit func(key, value []byte) bool) bool {
	var first callerID
	var start uint64
	if len(from) > 1 {
		first, start = callerID(binary.BigEndian.Uint32(from[1:])), binary.BigEndian.Uint64(from[5:])
	}
	for _, id := range w.callersWithCopies(s) {
		c, _ := s.callers.get(id)
		if id == first {
			c.first = start
		}
		for place := c.first; place < c.next && id >= first; place++ {
			key := w.givenKey(grid.ServiceID(id), place)
			if value, _ := w.store.Get(s.space, key); !visit(key, value) {
				return false
			}
		}
	}
	return true
}

// scanOutcomes reports whether it has visited them all.
func (w *shard) scanOutcomes(s *service, from []byte, visit func(key, value []byte) bool) bool {
	var first clientCallID
	if len(from) == outcomeKeyBytes {
		r := wire.Read(from[1:])
		first = clientCallID{readSessionID(&r), binary.BigEndian.Uint64(r.Rest())}
	}
	var key []byte
	for start := first.session.appendKey(nil); start != nil; {
		// A visit may not use the store, so the sessions are listed first.
		var sessions []sessionID
		at := start
		start = nil
		w.store.Scan(s.space, at, []byte{tagSession + 1}, func(key, _ []byte) bool {
			if w.limits.SweepItems.Reached(len(sessions)) {
				start = slices.Clone(key)
				return false
			}
			r := wire.Read(key[1:])
			sessions = append(sessions, readSessionID(&r))
			return true
		})
		for _, id := range sessions {
			known, _ := s.sessions.get(id)
			next := clientCallID{id, known.dropped + 1}
			if id == first.session {
				next.number = max(next.number, first.number)
			}
			for ; next.number <= known.ran; next.number++ {
				key = next.appendKey(key[:0])
				if value, ok := w.store.Get(s.space, key); ok && !visit(key, value) {
					return false
				}
			}
		}
	}
	return true
}

func (b *deletion) append(to []byte) []byte {
	if to = wire.Bool(to, b != nil); b == nil {
		return to
	}
	return wire.Bool(appendSum(wire.Bytes(to, b.from), b.sum), b.strips)
}

func readDeletion(r *wire.Reader) *deletion {
	if !r.Bool() {
		return nil
	}
	return &deletion{slices.Clone(r.Bytes()), readSum(r), r.Bool()}
}
