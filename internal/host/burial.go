package host

import (
	"slices"

	"meridian/internal/diskspace"
	"meridian/internal/store"
	"meridian/internal/wire"
)

// A deleted service goes on as one whose every handler rejects: it still keeps calls in order, absorbs outcomes, and
// tells a client that resends what its call did. Its data is freed by dropping its whole space, so its records are
// first copied to a new one. A burial is the progress of that copy. It takes the service's turns, a page at a time, and
// the service does nothing else meanwhile.
type burial struct {
	from []byte    // the next key to copy
	sum  store.Sum // of the new space
}

// bury begins to free a deleted service's data. With few records, that is done at once.
func (h *Host) bury(s *service) {
	h.env.Note("deleted")
	s.deleted, s.burial = true, &burial{from: []byte{tagOutcome}}
	s.updateTimes()
	s.save()
	h.buryPage(s)
	s.enlist()
}

// buryPage takes a step of a burial between rounds.
func (h *Host) buryPage(s *service) {
	s.crew.charged = 0
	s.crew.buryPage(s)
	h.merge(s.crew)
}

func (w *crew) buryPage(s *service) {
	// The copy must fit on a full disk, so there the large outcomes expire now.
	b, fit := s.burial, w.host.disk.usage().Spare(diskspace.LargeReply) >= s.savedBytes
	var page, next []byte
	w.store.Scan(s.space, b.from, nil, func(key, value []byte) bool {
		if key[0] == tagHead || key[0] == tagTimer {
			return true
		}
		if w.choresDone() {
			next = slices.Clone(key)
			return false
		}
		w.charge(recordWork, len(value)*writeByteWork)
		if key[0] == tagOutcome && !fit && len(value) > w.limits.HeldOutcomeBytes.Get() {
			s.savedBytes -= int64(len(value))
			value = readOutcome(value).expired().encode()
			s.savedBytes += int64(len(value))
		}
		page = wire.Bytes(wire.Bytes(page, key), value)
		return true
	})
	for r := wire.Read(page); r.More(); {
		key, value := r.Bytes(), r.Bytes()
		w.store.Insert(deletedSpace(s), key, value)
		b.sum = b.sum.Plus(store.SumOf(key, value))
	}
	w.written += int64(len(page))
	if b.from = next; next != nil {
		w.env.Note("deleted in pages")
		return
	}
	w.freed = append(w.freed, s.space)
	s.space, s.sum, s.data, s.storedHead, s.burial = deletedSpace(s), b.sum, store.Sum{}, store.Sum{}, nil
	s.timers, s.timerOrder, s.timerBytes = records[timerName, timer]{}, timerOrder{}, 0
	s.chargeRecords(s.recordBytes())
	s.sweepAt, s.unsaved = s.clock, true // which ends its deferred replies
}

func (b *burial) append(to []byte) []byte {
	if to = wire.Bool(to, b != nil); b == nil {
		return to
	}
	return appendSum(wire.Bytes(to, b.from), b.sum)
}

func readBurial(r *wire.Reader) *burial {
	if !r.Bool() {
		return nil
	}
	return &burial{slices.Clone(r.Bytes()), readSum(r)}
}
