package host

import (
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// Time alone can't say that a client's record is no longer needed: the client may be cut off, and the clocks may be wrong.
// So what has had its time goes to a shelf, in the service's space, where it takes no memory. It stays there until its room
// is needed, and then the lowest stamps go first. There are two shelves:
//
//   - Outcomes that their clients have not acknowledged.
//   - Marks. A mark says that no call of one session may run with a stamp up to the mark's. It takes the place of an idle
//     session's record, and unlike head.forgotten it stops no other session. So a stamp from the future does no harm there.
//
// A fresh call's stamp is later than all of these, so it reads neither.
type shelf struct {
	bytes          int64
	oldest, newest grid.Time // no stamp is outside these
}

func (f shelf) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, f.bytes), f.oldest), f.newest)
}

func readShelf(r *wire.Reader) shelf {
	return shelf{int64(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint())}
}

func (f *shelf) add(stamp grid.Time, bytes int) {
	if f.bytes == 0 {
		f.oldest, f.newest = stamp, stamp
	}
	f.bytes, f.oldest, f.newest = f.bytes+int64(bytes), min(f.oldest, stamp), max(f.newest, stamp)
}

const shelfKeyBytes = 1 + 8

// shelfKey begins the key of what is on a shelf.
func shelfKey(tag byte, stamp grid.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{tag}, uint64(stamp))
}

// shelfRoom returns how much each shelf may hold. It shrinks before the disks refuse anything.
func (w *shard) shelfRoom() int64 {
	if w.host.disk.usage().Low() {
		return w.leastShelfRoom()
	}
	return w.limits.ShelfBytes.Get()
}

func (w *shard) leastShelfRoom() int64 {
	return min(w.limits.ShelfBytes.Get(), int64(w.limits.ReserveBytes.Get()))
}

// mayShelve allows for a sweep that is behind. A deleted service was deleted for its room.
func (s *service) mayShelve(f *shelf, rank diskspace.Rank) bool {
	return !s.deleted && s.shard.diskAllows(rank) && f.bytes <= 2*s.shard.shelfRoom()
}

// shelve adds a pair, whose key has no value.
func (s *service) shelve(f *shelf, stamp grid.Time, key, value []byte) {
	w := s.shard
	s.insert(key, value)
	f.add(stamp, len(key)+len(value))
	w.written += int64(len(key) + len(value))
	w.charge(recordWork, len(value)*writeByteWork)
	s.sweepBy(w.nextTrim(s, f))
}

func (s *service) unshelve(f *shelf, key []byte, sum store.Sum) {
	s.erase(key, sum)
	f.bytes -= sum.Bytes
}

func overdueKey(id clientCallID, stamp grid.Time) []byte {
	return binary.BigEndian.AppendUint64(id.session.append(shelfKey(tagOverdue, stamp)), id.number)
}

// shelveOutcome is given an outcome that has had its time.
func (s *service) shelveOutcome(id clientCallID, o outcome) {
	if o.status != deferred && int64(len(o.body)) < s.shard.shelfRoom() && s.mayShelve(&s.overdueOutcomes, diskspace.KeptLog) {
		s.shard.env.Note("outcome shelved")
		s.shelve(&s.overdueOutcomes, o.stamp, overdueKey(id, o.stamp), o.encode())
	}
}

func (s *service) shelvedOutcome(id clientCallID, stamp grid.Time) (o outcome, ok bool) {
	if f := &s.overdueOutcomes; f.bytes == 0 || stamp < f.oldest || stamp > f.newest {
		return o, false
	}
	value, ok := s.shard.store.Get(s.space, overdueKey(id, stamp))
	s.shard.charge(outcomeWork, len(value)*writeByteWork)
	return readOutcome(value), ok
}

// A mark is two pairs: one to find it by its session, and one to find the oldest.
func markKey(id sessionID) []byte { return id.append([]byte{tagMark}) }

func markOrderKey(id sessionID, stamp grid.Time) []byte {
	return id.append(shelfKey(tagMarkOrder, stamp))
}

// markOf returns the stamp of a session's mark, or 0.
func (s *service) markOf(id sessionID) grid.Time {
	s.shard.charge(outcomeWork, 0)
	value, _ := s.shard.store.Get(s.space, markKey(id))
	r := wire.Read(value)
	return grid.Time(r.Uint())
}

// forgot reports whether a session's call with this stamp may have run, and left no record.
func (s *service) forgot(id sessionID, stamp grid.Time) bool {
	return stamp <= 0 || s.forgotten.has(stamp) || s.marked(id, stamp)
}

func (s *service) marked(id sessionID, stamp grid.Time) bool {
	return s.marks.bytes > 0 && stamp <= s.marks.newest && stamp <= s.markOf(id)
}

// forget makes forgot true, for ever, of the stamps up to this one that a session has sent.
func (s *service) forget(id sessionID, stamp grid.Time) {
	switch {
	case stamp <= 0 || s.marked(id, stamp):
	case s.forgotten.has(stamp) || !s.mayShelve(&s.marks, diskspace.Write):
		s.forgetUpTo(stamp)
	default:
		if old := s.markOf(id); old != 0 {
			s.removeMark(id, old)
		}
		s.shelve(&s.marks, stamp, markKey(id), wire.Uint(nil, stamp))
		s.shelve(&s.marks, stamp, markOrderKey(id, stamp), nil)
	}
}

func (s *service) removeMark(id sessionID, stamp grid.Time) {
	s.unshelve(&s.marks, markKey(id), store.SumOf(markKey(id), wire.Uint(nil, stamp)))
	s.unshelve(&s.marks, markOrderKey(id, stamp), store.SumOf(markOrderKey(id, stamp), nil))
}

// trimShelves is part of a sweep.
func (w *shard) trimShelves(s *service) {
	for {
		if key, sum := w.surplus(s, &s.overdueOutcomes, tagOverdue); key != nil {
			w.env.Note("shelved outcome dropped")
			s.unshelve(&s.overdueOutcomes, key, sum)
		} else if key, _ := w.surplus(s, &s.marks, tagMarkOrder); key != nil {
			w.env.Note("mark dropped")
			r := wire.Read(key[shelfKeyBytes:])
			s.forgetUpTo(s.marks.oldest)
			s.removeMark(readSessionID(&r), s.marks.oldest)
		} else {
			return
		}
		if w.tasksDone() {
			return
		}
	}
}

// overfull reports whether a shelf's oldest pair must go. A mark stays while fresh calls may have stamps as low as its own.
func (w *shard) overfull(s *service, f *shelf) bool {
	if f.bytes <= w.shelfRoom() {
		return false
	}
	w.limits.ShelfBytes.Use()
	return f != &s.marks || w.env.Limits.Client.OutcomeTTL.Exceeded(w.env.Wall().Sub(f.oldest))
}

// surplus returns the oldest pair of a shelf, if that must go.
func (w *shard) surplus(s *service, f *shelf, tag byte) (first []byte, sum store.Sum) {
	if w.overfull(s, f) {
		w.store.Scan(s.space, shelfKey(tag, f.oldest), []byte{tag + 1}, func(key, value []byte) bool {
			first, sum, f.oldest = slices.Clone(key), store.SumOf(key, value), grid.Time(binary.BigEndian.Uint64(key[1:]))
			return false
		})
		w.charge(4*recordWork, int(sum.Bytes)*undoByteWork)
	}
	if !w.overfull(s, f) {
		return nil, sum
	}
	return first, sum
}

// nextTrim has even an idle service look now and then whether the disks need its shelf's room.
func (w *shard) nextTrim(s *service, f *shelf) grid.Time {
	switch {
	case w.overfull(s, f):
		return s.clock
	case f.bytes > w.leastShelfRoom():
		return s.clock.Add(w.env.Limits.Client.OutcomeTTL.Get())
	}
	return grid.Never
}

// clearShelves is for a service that is deleted. The pairs go with its space.
func (s *service) clearShelves() {
	if s.marks.bytes > 0 {
		s.forgetUpTo(s.marks.newest)
	}
	s.marks, s.overdueOutcomes = shelf{}, shelf{}
}
