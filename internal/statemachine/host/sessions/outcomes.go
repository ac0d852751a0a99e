package sessions

import (
	"encoding/binary"
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// An Outcome is that of a client's call, as it is saved for resends.
type Outcome struct {
	Status  grid.Status
	Route   grid.Route // at which the call ran
	expires grid.Time
	Stamp   grid.Time // the call's
	Body    []byte    // while Deferred, the ticket
}

// Deferred is the status of a call that has run, and whose reply has been put off.
const Deferred grid.Status = 15

// Ticket returns that of a call whose reply has been put off, and otherwise 0.
func (o *Outcome) Ticket() uint64 {
	if r := wire.Read(o.Body); o.Status == Deferred {
		return r.Uint()
	}
	return 0
}

func (o *Outcome) encode() []byte {
	value := wire.Uint(wire.Uint(make([]byte, 0, 30+len(o.Body)), o.Status), o.Route.Owner)
	return append(wire.Uint(wire.Uint(wire.Uint(value, o.Route.Epoch), o.expires), o.Stamp), o.Body...)
}

func readOutcome(value []byte) Outcome {
	r := wire.Read(value)
	return Outcome{grid.Status(r.Uint()), grid.Route{Owner: grid.GroupID(r.Uint()), Epoch: grid.Epoch(r.Uint())}, grid.Time(r.Uint()), grid.Time(r.Uint()), r.Rest()}
}

// outcomeKeyBytes is the size of an outcome's key.
const outcomeKeyBytes = 1 + 16 + 8

// heldSize is about the memory that an outcome takes while it waits for a checkpoint.
func heldSize(value []byte) int { return len(value) + 4*outcomeKeyBytes }

// IfLarge returns what an encoded outcome adds to Head.LargeBytes.
func (t *Table) IfLarge(value []byte) int64 {
	if len(value) > t.account.Limits.HeldOutcomeBytes.Get() {
		return int64(len(value))
	}
	return 0
}

func (t *Table) outcomeKey(id CallID) []byte {
	t.space.Key = id.AppendKey(t.space.Key[:0])
	return t.space.Key
}

func (t *Table) savedOutcome(id CallID) []byte {
	value, ok := t.unsaved[id]
	if !ok {
		value, _ = t.space.Get(t.outcomeKey(id))
	}
	return value
}

// Conclude saves the outcome of a call that has none, unless its client no longer waits for it. Whether it is held in memory
// differs between replicas. A move must not see that, and so asks for it to be written at once.
func (t *Table) Conclude(id CallID, o *Outcome, atOnce bool) {
	id, _ = t.recordOf(id)
	if s := t.sessions.Find(id.Session); s == nil || id.Number <= s.Dropped {
		return
	}
	o.expires = t.service.Clock().Add(t.ttl.OutcomeTTL.Get())
	l, value := t.account.Limits, o.encode()
	t.count(id.Session, t.sessions.Edit(id.Session), o, value, +1)
	t.account.Written += int64(outcomeKeyBytes + len(value))
	t.service.ChargeWrite(len(o.Body))
	if l.HeldOutcomeBytes.Exceeded(len(value)) || atOnce || l.HeldOutcomesBytes.Reached(*t.unsavedBytes) {
		t.space.Insert(t.outcomeKey(id), value)
		return
	}
	if *t.unsavedBytes += heldSize(value); t.unsaved == nil {
		t.unsaved = map[CallID][]byte{}
	}
	t.unsaved[id] = value
}

// count counts an outcome, which is encoded as value, in (+1) or out (-1).
func (t *Table) count(id ID, s *Session, o *Outcome, value []byte, sign int64) {
	t.head.SavedBytes += sign * int64(outcomeKeyBytes+len(value))
	t.head.LargeBytes += sign * t.IfLarge(value)
	t.countSaved(id, s, o, sign)
}

// Resume drops the record that a call's reply has been put off, so that Conclude can save the reply. It reports false if there is no
// record with this ticket. A ticket can outlast its call's record, and then its session, whose name may come to stand for another call.
func (t *Table) Resume(id CallID, ticket uint64) bool {
	id, _ = t.recordOf(id)
	if t.sessions.Find(id.Session) == nil {
		return false
	}
	if o := readOutcome(t.savedOutcome(id)); o.Ticket() != ticket {
		return false
	}
	s := t.sessions.Edit(id.Session)
	t.dropOutcome(id, s)
	s.latest = t.service.Clock() // a session is not idle while it waits for a reply
	return true
}

// keepLonger is for an outcome that its client has asked for again, and so is still waiting to read. If half of its time is over, the
// session's outcomes get all of theirs anew. A resend that comes sooner changes nothing, so that a client which never acknowledges
// doesn't keep all its outcomes by the odd resend.
func (t *Table) keepLonger(id ID, o *Outcome) {
	now, ttl := t.service.Clock(), t.ttl.OutcomeTTL.Get()
	if o.Status != Deferred && o.expires.Sub(now) < ttl/2 && !t.service.Deleted() {
		t.env.Note("outcome kept for its reader")
		t.sessions.Edit(id).checkAt = now.Add(ttl)
	}
}

// dropOutcomes drops a session's outcomes up to a number. Given a time, it moves those that expire by then to the history instead. It
// drops at least one, and leaves what is too much for one step to the session's next call, or to a sweep.
func (t *Table) dropOutcomes(id ID, s *Session, upTo uint64, expiredBy grid.Time) {
	for s.Dropped < upTo {
		next := CallID{id, s.Dropped + 1}
		if expiredBy != grid.Never {
			value := t.savedOutcome(next)
			o := readOutcome(value)
			if o.Status == Deferred && o.expires <= expiredBy && !t.keptFullBy(s) { // it lasts as long as its ticket
				o.expires = expiredBy.Add(t.ttl.OutcomeTTL.Get())
			}
			if s.checkAt = o.expires; s.checkAt > expiredBy {
				t.account.Charge(budgets.OutcomeWork, len(value)*budgets.ReadByteWork)
				return
			}
			if value != nil {
				t.KeepOverdue(CallID{s.lentAs(id), next.Number}, &o)
			}
		}
		t.dropOutcome(next, s)
		if s.Dropped++; t.account.TasksDone() {
			return
		}
	}
}

// deferredRecordBytes is the most that the record of a deferred reply adds to Head.SavedBytes: a key, a status, a group and four numbers.
const deferredRecordBytes = outcomeKeyBytes + 1 + binary.MaxVarintLen16 + 4*binary.MaxVarintLen64

// full reports whether the service keeps all the outcomes that it may. Deferred replies alone never fill it. They have a limit of their
// own, and their records last for as long as a fault holds up their work, so they would keep every other call out until that has ended.
func (t *Table) full() bool {
	saved := t.head.SavedBytes
	return t.account.Limits.MaxSavedBytes.Reached(saved) && saved > int64(t.service.DeferredReplies())*deferredRecordBytes
}

// keptFullBy reports whether the service is full, and a session has later outcomes, which can't go before its first. Those
// sessions that have far less than the average don't count: all of them together can't keep it full.
func (t *Table) keptFullBy(s *Session) bool {
	return t.full() && s.Ran > s.Dropped+1 && 4*s.saved >= t.head.SavedBytes/int64(t.Len())
}

func (t *Table) dropOutcome(id CallID, s *Session) {
	value, unsaved := t.unsaved[id]
	if !unsaved {
		value, _ = t.space.Get(t.outcomeKey(id))
	}
	if t.account.Charge(budgets.OutcomeWork, len(value)*budgets.UndoByteWork); value == nil {
		return
	}
	o := readOutcome(value)
	if t.count(id.Session, s, &o, value, -1); !unsaved {
		key := t.outcomeKey(id)
		t.space.Erase(key, store.SumOf(key, value))
		return
	}
	delete(t.unsaved, id)
	if *t.unsavedBytes -= heldSize(value); t.space.Tracked() {
		t.space.Erase(t.outcomeKey(id), store.Sum{})
	}
}

// UnsavedOutcomes counts those that SaveOutcomes would write.
func (t *Table) UnsavedOutcomes() int { return len(t.unsaved) }

// SaveOutcomes writes those that are only in memory.
func (t *Table) SaveOutcomes() {
	if len(t.unsaved) > 0 {
		for _, id := range slices.SortedFunc(maps.Keys(t.unsaved), CallID.Compare) {
			t.space.Write(t.outcomeKey(id), t.unsaved[id], store.Sum{})
			*t.unsavedBytes -= heldSize(t.unsaved[id])
		}
	}
	t.unsaved = nil
}

// ScanOutcomes visits the pairs of the outcomes, which must all be saved, in order from a key on. It reports whether it has visited them
// all. A scan of the store would step over all that have been dropped since the last compaction, so it finds each by its session.
func (t *Table) ScanOutcomes(from []byte, visit func(key, value []byte) bool) bool {
	var first CallID
	if len(from) == outcomeKeyBytes {
		r := wire.Read(from[1:])
		first = CallID{ReadID(&r), binary.BigEndian.Uint64(r.Rest())}
	}
	for start := first.Session.AppendKey(nil); start != nil; {
		// A scan's visit may not use the store, so the sessions are listed first.
		var ids []ID
		at := start
		start = nil
		t.space.Scan(at, []byte{record.TagSession + 1}, func(key, _ []byte) bool {
			if t.account.Limits.SweepItems.Reached(len(ids)) {
				start = slices.Clone(key)
				return false
			}
			r := wire.Read(key[1:])
			ids = append(ids, ReadID(&r))
			return true
		})
		for _, id := range ids {
			s, _ := t.sessions.Get(id)
			next := CallID{id, s.Dropped + 1}
			if id == first.Session {
				next.Number = max(next.Number, first.Number)
			}
			for ; next.Number <= s.Ran; next.Number++ {
				key := t.outcomeKey(next)
				if value, ok := t.space.Get(key); ok && !visit(key, value) {
					return false
				}
			}
		}
	}
	return true
}
