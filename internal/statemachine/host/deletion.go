package host

import (
	"fmt"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/layout"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// A deleted service goes on as one whose every handler rejects: it still keeps calls in order, absorbs outcomes, and
// tells a client that resends what its call did. Its data is freed by dropping its whole space, so its records are
// first copied to a new one. A deletion is the progress of that copy. It takes the service's turns, a page at a time, and
// the service does nothing else meanwhile.
//
// The copy must fit on the disk. If its large outcomes don't, the service keeps its old space until they do, or have expired.
// Its copies of outcomes (calls/retained.go) never expire, and a delete is how full disks get space back. So if those don't fit, the service is
// stripped first: what it keeps is only added up, and the rest is dropped from around it. It is buried when the copies fit, or have gone.
type deletion struct {
	from   []byte    // the next key to copy
	sum    store.Sum // of the new space
	strips bool      // nothing is copied
}

// unkept is all that scanKept leaves out, but for the head. A deleted service runs no handler and keeps no history, so it never uses these keys.
var unkept = []store.Range{
	{From: []byte{record.TagRetryBody}, To: []byte{record.TagRetryBody + 1}},
	{From: []byte{record.TagOverdue}, To: []byte{record.TagData + 1}},
	{From: []byte{record.TagTimer}, To: []byte{record.TagTimeout + 1}},
}

// bury begins to free a deleted service's data. Thousands may be deleted in one entry, so even the first page waits for a turn.
func (h *Host) bury(s *service) {
	h.env.Note("deleted")
	s.deleted = true
	h.chargeBytes(s, -1)
	s.updateTimes()
	s.sessions.ClearHistory()
	h.beginDeletion(s)
}

// beginDeletion claims the space for the copy. It is called between rounds, since shards would all count on the same.
func (h *Host) beginDeletion(s *service) {
	s.enlistIn(&s.ring().Busy)
	if s.unsaved = true; !s.shard.mayBury(s) {
		h.env.Note("burial put off")
		s.sweepAt = s.clock
		return
	}
	s.deletion = &deletion{from: []byte{record.TagRetained}, strips: !s.shard.retainedFit(s)}
	if !s.deletion.strips {
		h.disk.Written += s.LargeBytes + s.retainedBytes
	}
	s.save()         // the records are copied from the store
	s.unsaved = true // the entry at hand may yet change the head
}

// mayBury reports whether the copy fits, or there is something to strip. The small outcomes always fit.
func (w *shard) mayBury(s *service) bool {
	return w.largeFit(s) && (!s.stripped || w.retainedFit(s))
}

func (w *shard) largeFit(s *service) bool {
	return s.LargeBytes == 0 || w.host.disk.Usage().Spare(diskspace.LargeReply)-w.ledger.Written >= s.SavedBytes
}

func (w *shard) retainedFit(s *service) bool {
	return s.retainedBytes == 0 || w.host.disk.Usage().Spare(diskspace.SmallOutcome)-w.ledger.Written >= s.SavedBytes+s.retainedBytes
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
	s.shard.ledger.Charged = 0
	s.shard.buryPage(s)
	h.merge(s.shard)
}

func (w *shard) buryPage(s *service) {
	b := s.deletion
	var page, next []byte
	var claimed int64
	w.scanKept(s, b.from, func(key, value []byte) bool {
		if len(page) > 0 && w.ledger.TasksDone() {
			next = slices.Clone(key)
			return false
		}
		w.ledger.Charge(budgets.RecordWork, len(value)*budgets.WriteByteWork)
		if key[0] == record.TagOutcome {
			claimed += s.sessions.IfLarge(value)
		} else if key[0] == record.TagRetained {
			claimed += int64(len(key) + len(value))
		}
		page = wire.Bytes(wire.Bytes(page, key), value)
		return true
	})
	for r := wire.Read(page); r.More(); {
		key, value := r.Bytes(), r.Bytes()
		if b.sum = b.sum.Plus(store.SumOf(key, value)); !b.strips {
			w.store.Insert(keyspace.Deleted(s.id, s.space), key, value)
		}
	}
	if !b.strips {
		w.ledger.Written += int64(len(page)) - claimed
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
		s.space, s.storedHead, s.buried = keyspace.Deleted(s.id, s.space), store.Sum{}, true
	}
	s.sum, s.data, s.deletion = b.sum.Plus(s.storedHead), store.Sum{}, nil
	s.timers.Clear()
	s.retries.Clear()
	s.tickets.ForgetTimeouts()
	s.account.Settle()
	s.sweepAt, s.unsaved = s.clock, true // which ends its deferred replies
}

// scanKept visits the records that a deleted service keeps, in order from a key on. A scan would step over all the
// timers and outcomes that have ended since the last compaction, and those can be large. So it leaves out the timers,
// and finds each outcome by its session.
func (w *shard) scanKept(s *service, from []byte, visit func(key, value []byte) bool) {
	more := true
	if from[0] == record.TagRetained {
		more, from = s.incoming.ScanStored(from, visit), []byte{record.TagOutcome}
	}
	if more && from[0] == record.TagOutcome {
		more, from = s.sessions.ScanOutcomes(from, visit), []byte{record.TagCallee}
	}
	for _, span := range [...][2]byte{{record.TagCallee, record.TagTimer}, {record.TagTicket, record.TagOwner + 1}} {
		if from[0] < span[0] {
			from = span[:1]
		}
		if more {
			w.store.Scan(s.space, from, span[1:], func(key, value []byte) bool {
				more = key[0] == record.TagHead || visit(key, value)
				return more
			})
		}
	}
}

func (d *deletion) save() *layout.Deletion {
	if d == nil {
		return nil
	}
	return &layout.Deletion{From: d.from, Sum: layout.SumOf(d.sum), Strips: d.strips}
}

func loadDeletion(saved *layout.Deletion) *deletion {
	if saved == nil {
		return nil
	}
	return &deletion{from: saved.From, sum: saved.Sum.Load(), strips: saved.Strips}
}
