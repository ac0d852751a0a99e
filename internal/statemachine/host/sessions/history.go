package sessions

import (
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// Time alone can't say that a client's record is no longer needed: the client may be cut off, and the clocks may be wrong.
// So what has had its time goes to a History, in the service's space, where it takes no memory. It stays there until the disk
// space is needed, and then the lowest timestamps go first. There are two:
//
//   - Overdue outcomes, which their clients have not acknowledged.
//   - Watermarks. A watermark says that no call of one session may run with a timestamp up to its own. It takes the place of an idle
//     session's record, and unlike Head.Forgotten it stops no other session. So a timestamp from the future does no harm there.
//
// A fresh call's timestamp is later than all of these, so it reads neither.
type History struct {
	Bytes          int64
	oldest, newest grid.Time // no stamp is outside these
}

// Append encodes it.
func (f History) Append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, f.Bytes), f.oldest), f.newest)
}

// ReadHistory reads what Append wrote.
func ReadHistory(r *wire.Reader) History {
	return History{int64(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint())}
}

func (f *History) add(stamp grid.Time, bytes int) {
	if f.Bytes == 0 {
		f.oldest, f.newest = stamp, stamp
	}
	f.Bytes, f.oldest, f.newest = f.Bytes+int64(bytes), min(f.oldest, stamp), max(f.newest, stamp)
}

const historyKeyBytes = 1 + 8

// historyKey begins the key of what is in a history.
func historyKey(tag byte, stamp grid.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{tag}, uint64(stamp))
}

// mayAddTo allows for a sweep that is behind. A deleted service was deleted for its room.
func (t *Table) mayAddTo(f *History, rank diskspace.Rank) bool {
	return !t.service.Deleted() && t.account.DiskAllows(rank) && f.Bytes <= 2*t.account.HistoryBytes()
}

// addTo adds a pair, whose key has no value.
func (t *Table) addTo(f *History, stamp grid.Time, key, value []byte) {
	t.space.Insert(key, value)
	f.add(stamp, len(key)+len(value))
	t.account.Written += int64(len(key) + len(value))
	t.account.Charge(budgets.RecordWork, len(value)*budgets.WriteByteWork)
	t.service.SweepBy(t.nextTrim(f))
}

func (t *Table) dropFrom(f *History, key []byte, sum store.Sum) {
	t.space.Erase(key, sum)
	f.Bytes -= sum.Bytes
}

func overdueKey(id CallID, stamp grid.Time) []byte {
	return binary.BigEndian.AppendUint64(id.Session.Append(historyKey(record.TagOverdue, stamp)), id.Number)
}

// KeepOverdue is given an outcome that has had its time.
func (t *Table) KeepOverdue(id CallID, o *Outcome) {
	if o.Status != Deferred && int64(len(o.Body)) < t.account.HistoryBytes() && t.mayAddTo(&t.head.Overdue, diskspace.KeptLog) {
		t.env.Note("outcome shelved")
		t.addTo(&t.head.Overdue, o.Stamp, overdueKey(id, o.Stamp), o.encode())
	}
}

func (t *Table) overdueOutcome(id CallID, stamp grid.Time) (o Outcome, ok bool) {
	if f := &t.head.Overdue; f.Bytes == 0 || stamp < f.oldest || stamp > f.newest {
		return o, false
	}
	value, ok := t.space.Get(overdueKey(id, stamp))
	t.account.Charge(budgets.OutcomeWork, len(value)*budgets.WriteByteWork)
	return readOutcome(value), ok
}

// A watermark is two pairs: one to find it by its session, and one to find the oldest.
func watermarkKey(id ID) []byte { return id.Append([]byte{record.TagWatermark}) }

func watermarkOrderKey(id ID, stamp grid.Time) []byte {
	return id.Append(historyKey(record.TagWatermarkOrder, stamp))
}

// watermarkOf returns the stamp of a session's watermark, or 0.
func (t *Table) watermarkOf(id ID) grid.Time {
	t.account.Charge(budgets.OutcomeWork, 0)
	return t.readWatermark(id)
}

func (t *Table) readWatermark(id ID) grid.Time {
	value, _ := t.space.Get(watermarkKey(id))
	r := wire.Read(value)
	return grid.Time(r.Uint())
}

// forgot reports whether a session's call with this stamp may have run, and left no record.
func (t *Table) forgot(id ID, stamp grid.Time) bool {
	return stamp <= 0 || t.head.Forgotten.has(stamp) || t.marked(id, stamp)
}

func (t *Table) marked(id ID, stamp grid.Time) bool {
	return t.head.Watermarks.Bytes > 0 && stamp <= t.head.Watermarks.newest && stamp <= t.watermarkOf(id)
}

// forget makes forgot true, for ever, of the stamps up to this one that a session has sent.
func (t *Table) forget(id ID, stamp grid.Time) {
	switch {
	case stamp <= 0 || t.marked(id, stamp):
	case t.head.Forgotten.has(stamp) || !t.mayAddTo(&t.head.Watermarks, diskspace.Write):
		t.forgetUpTo(stamp)
	default:
		if old := t.watermarkOf(id); old != 0 {
			t.removeWatermark(id, old)
		}
		t.addTo(&t.head.Watermarks, stamp, watermarkKey(id), wire.Uint(nil, stamp))
		t.addTo(&t.head.Watermarks, stamp, watermarkOrderKey(id, stamp), nil)
	}
}

func (t *Table) removeWatermark(id ID, stamp grid.Time) {
	t.dropFrom(&t.head.Watermarks, watermarkKey(id), store.SumOf(watermarkKey(id), wire.Uint(nil, stamp)))
	t.dropFrom(&t.head.Watermarks, watermarkOrderKey(id, stamp), store.SumOf(watermarkOrderKey(id, stamp), nil))
}

// trimHistory is part of a sweep.
func (t *Table) trimHistory() {
	for {
		if key, sum := t.surplus(&t.head.Overdue, record.TagOverdue); key != nil {
			t.env.Note("shelved outcome dropped")
			t.dropFrom(&t.head.Overdue, key, sum)
		} else if key, _ := t.surplus(&t.head.Watermarks, record.TagWatermarkOrder); key != nil {
			t.env.Note("mark dropped")
			r := wire.Read(key[historyKeyBytes:])
			t.forgetUpTo(t.head.Watermarks.oldest)
			t.removeWatermark(ReadID(&r), t.head.Watermarks.oldest)
		} else {
			return
		}
		if t.account.TasksDone() {
			return
		}
	}
}

// overfull reports whether a history's oldest pair must go. A watermark stays while fresh calls may have stamps as low as its own.
func (t *Table) overfull(f *History) bool {
	if f.Bytes <= t.account.HistoryBytes() {
		return false
	}
	t.account.Limits.HistoryBytes.Use()
	return f != &t.head.Watermarks || t.ttl.OutcomeTTL.Exceeded(t.env.Wall().Sub(f.oldest))
}

// surplus returns the oldest pair of a history, if that must go.
func (t *Table) surplus(f *History, tag byte) (first []byte, sum store.Sum) {
	if t.overfull(f) {
		t.space.Scan(historyKey(tag, f.oldest), []byte{tag + 1}, func(key, value []byte) bool {
			first, sum, f.oldest = slices.Clone(key), store.SumOf(key, value), grid.Time(binary.BigEndian.Uint64(key[1:]))
			return false
		})
		t.account.Charge(4*budgets.RecordWork, int(sum.Bytes)*budgets.UndoByteWork)
	}
	if !t.overfull(f) {
		return nil, sum
	}
	return first, sum
}

// nextTrim has even an idle service look now and then whether the disks need its history's room.
func (t *Table) nextTrim(f *History) grid.Time {
	switch {
	case t.overfull(f):
		return t.service.Clock()
	case f.Bytes > t.account.LeastHistoryBytes():
		return t.service.Clock().Add(t.ttl.OutcomeTTL.Get())
	}
	return grid.Never
}

// ClearHistory is for a service that is deleted. The pairs go with its space.
func (t *Table) ClearHistory() {
	if t.head.Watermarks.Bytes > 0 {
		t.forgetUpTo(t.head.Watermarks.newest)
	}
	t.head.Watermarks, t.head.Overdue = History{}, History{}
}
