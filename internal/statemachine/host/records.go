package host

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// The first byte of a key in a service's space. Those from tagCallee on are resident.
const (
	tagBody      = '_' // of a kept outcome: see failures.go
	tagGiven     = '`' // the copy of an outcome that was sent to a service: see given.go
	tagOverdue   = 'a' // an outcome on its shelf: see shelf.go
	tagMark      = 'b'
	tagMarkOrder = 'c'
	tagData      = 'd' // the service's own keys
	tagOutcome   = 'e' // of a client's call
	tagCallee    = 'f'
	tagHead      = 'h'
	tagUsage     = 'i'
	tagCaller    = 'l'
	tagPending   = 'p'
	tagSession   = 's'
	tagTimer     = 't'
	tagKept      = 'u'
	tagTimeout   = 'v' // a ticket's timer: see timeouts.go
	tagTicket    = 'w'
)

// records is a table that lives in memory and is written back to its service's space.
//
// Every call changes four records, and most are gone or changed again within milliseconds. So they reach
// the store only at a checkpoint, or at the end of each entry while the service has a
// mirror. Replicas checkpoint at different moments, so a service's Sum is the same on all
// of them only just after save.
type records[K recordKey, V recordValue] struct {
	rows table[K, V]
	// changed lists the unsaved keys, and maybe some that are gone, so that a save needn't read a large
	// table. Once it is longer than the table it stops growing, and is ignored.
	changed []K
	overrun bool
}

type recordKey interface {
	comparable
	appendKey(b []byte) []byte
}

type recordValue interface{ appendValue(b []byte) []byte }

type record[V any] struct {
	value   V
	digest  uint64 // of the version in the store, so that replacing that needs no read
	size    int32  // 0 if there is none
	unsaved bool
}

func (r *record[V]) stored() store.Sum {
	return store.Sum{Digest: r.digest, Bytes: int64(r.size), Keys: min(1, int64(r.size))}
}

func (r *record[V]) setStored(sum store.Sum) {
	r.digest, r.size, r.unsaved = sum.Digest, int32(sum.Bytes), false
}

func (t *records[K, V]) len() int { return t.rows.count }

func (t *records[K, V]) get(key K) (value V, ok bool) {
	if r := t.rows.find(key); r != nil {
		return r.value, true
	}
	return value, false
}

func (t *records[K, V]) put(s *service, key K, value V) {
	r := t.rows.claim(key)
	if !r.unsaved {
		if s.unsavedRecords++; !t.overrun {
			t.changed, t.overrun = append(t.changed, key), len(t.changed) >= t.len()
		}
	}
	r.value, r.unsaved = value, true
}

func (t *records[K, V]) remove(s *service, key K) {
	r := t.rows.delete(key)
	if r.unsaved {
		s.unsavedRecords--
	}
	if r.size != 0 || s.tracked() {
		s.shard.key = key.appendKey(s.shard.key[:0])
		s.erase(s.shard.key, r.stored())
	}
}

func (t *records[K, V]) write(s *service, key K, r *record[V]) {
	w := s.shard
	w.key, w.value = key.appendKey(w.key[:0]), r.value.appendValue(w.value[:0])
	r.setStored(s.write(w.key, w.value, r.stored()))
}

// save writes the records that have changed.
func (t *records[K, V]) save(s *service) {
	if t.overrun {
		// The order of writes decides what the cache evicts, and so when checkpoints come: a simulation needs it fixed.
		t.changed = t.changed[:0]
		for i := range t.rows.slots {
			if slot := &t.rows.slots[i]; slot.unsaved {
				t.changed = append(t.changed, slot.key)
			}
		}
		var a, b []byte
		slices.SortFunc(t.changed, func(x, y K) int {
			a, b = x.appendKey(a[:0]), y.appendKey(b[:0])
			return bytes.Compare(a, b)
		})
	}
	for _, key := range t.changed {
		if r := t.rows.find(key); r != nil && r.unsaved {
			t.write(s, key, r)
		}
	}
	t.changed, t.overrun = t.changed[:0], false
}

// restore takes a record that is in the store with this sum, or drops one whose sum is empty.
func (t *records[K, V]) restore(key K, value V, sum store.Sum) {
	if sum.Keys == 0 {
		t.rows.delete(key)
		return
	}
	r := t.rows.claim(key)
	r.value = value
	r.setStored(sum)
}

// A pendingCall is one that this service has made, and that has no outcome yet.
type (
	callNumber  uint64
	pendingCall struct {
		callee  grid.ServiceID
		bytes   int32
		handler int32     // the length of the handler's name
		note    []byte    // that name, then the context
		serves  ticketID  // or 0: see tickets.go
		sentAt  grid.Time // by the reply clock, if it serves one
		given   bool      // its callee has said that the outcome is on its way
	}
)

func (n callNumber) appendKey(b []byte) []byte { return wire.Uint(append(b, tagPending), n) }

func (p pendingCall) appendValue(b []byte) []byte {
	b = wire.Bool(wire.Uint(wire.Uint(b, p.serves), p.sentAt), p.given)
	return append(wire.Uint(wire.Uint(wire.Uint(b, p.callee), int(p.bytes)), int(p.handler)), p.note...)
}

func readPendingCall(r *wire.Reader) pendingCall {
	return pendingCall{
		serves: ticketID(r.Uint()), sentAt: grid.Time(r.Uint()), given: r.Bool(),
		callee: grid.ServiceID(r.Uint()), bytes: int32(r.Uint()), handler: int32(r.Uint()), note: slices.Clone(r.Rest()),
	}
}

// A callee is a service to which this one has unanswered calls.
type (
	calleeID grid.ServiceID
	callee   struct {
		last     uint64 // the number of the latest call, which the next one names
		received uint64 // none up to this number is unanswered
		given    int    // of the unanswered calls, those whose outcomes are known to be on their way
		recalled uint64 // the moves of both, when it was last asked for those: see recallDue
		lasted   bool   // a pulse has found it
		tally
	}
)

func (id calleeID) appendKey(b []byte) []byte { return wire.Uint(append(b, tagCallee), id) }

func (c callee) appendValue(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, c.last), c.received), c.given), c.recalled)
	return wire.Uint(wire.Uint(wire.Bool(b, c.lasted), c.calls), c.bytes)
}

func readCallee(r *wire.Reader) callee {
	return callee{r.Uint(), r.Uint(), int(r.Uint()), r.Uint(), r.Bool(), tally{int(r.Uint()), int(r.Uint())}}
}

// A caller is the ordering record of a service that has called this one.
type (
	callerID grid.ServiceID
	caller   struct {
		lastRun uint64
		askAt   grid.Time // when to ask whether it may be forgotten; Never if it has agreed, and the record has to stay
		// An inquiry has rejected calls of its that had not arrived. The record is then kept for ever, since such a call may
		// be waiting in a third group, for any length of time.
		skippedCalls bool
		given
	}
)

func (id callerID) appendKey(b []byte) []byte { return wire.Uint(append(b, tagCaller), id) }

func (c caller) appendValue(b []byte) []byte {
	b = wire.Bool(wire.Uint(wire.Uint(b, c.lastRun), c.askAt), c.skippedCalls)
	return wire.Uint(wire.Uint(wire.Uint(b, c.first), c.next), c.asked)
}

func readCaller(r *wire.Reader) caller {
	return caller{r.Uint(), grid.Time(r.Uint()), r.Bool(), given{r.Uint(), r.Uint(), r.Uint()}}
}

// An asker is whoever waits for the outcome of a call: a service, or if that is 0 a client.
type asker struct {
	service grid.ServiceID
	gateway uint16
	session sessionID
	number  uint64
	stamp   grid.Time // of a client's call
}

// A ticket is a reply that has been put off.
type (
	ticketID uint64
	ticket   struct {
		asker
		deadline grid.Time // by the reply clock
	}
)

func (id ticketID) appendKey(b []byte) []byte { return wire.Uint(append(b, tagTicket), id) }

func (t ticket) appendValue(b []byte) []byte {
	b = t.session.append(wire.Uint(wire.Uint(b, t.service), t.gateway))
	return wire.Uint(wire.Uint(wire.Uint(b, t.number), t.stamp), t.deadline)
}

func readTicket(r *wire.Reader) ticket {
	return ticket{asker{grid.ServiceID(r.Uint()), uint16(r.Uint()), readSessionID(r), r.Uint(), grid.Time(r.Uint())}, grid.Time(r.Uint())}
}

// A session is one client's numbered calls. Those above dropped and up to ran have a saved outcome.
type (
	sessionID grid.SessionID
	session   struct {
		ran, dropped uint64
		checkAt      grid.Time // its oldest outcome doesn't expire before this
		latest       grid.Time // when its last call ran
		newestStamp  grid.Time // of the calls that have run
		saved        int64     // by its outcomes: see countSaved
	}
)

func (id sessionID) append(b []byte) []byte    { return wire.Fixed(wire.Fixed(b, id[0]), id[1]) }
func (id sessionID) appendKey(b []byte) []byte { return id.append(append(b, tagSession)) }
func (id sessionID) compare(o sessionID) int   { return slices.Compare(id[:], o[:]) }
func readSessionID(r *wire.Reader) sessionID   { return sessionID{r.Fixed(), r.Fixed()} }

func (s session) appendValue(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, s.ran), s.dropped), s.checkAt), s.latest), s.newestStamp)
	return wire.Int(b, s.saved)
}

func readSession(r *wire.Reader) session {
	return session{r.Uint(), r.Uint(), grid.Time(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint()), r.Int()}
}

// A clientCallID names a client's call within its service.
type clientCallID struct {
	session sessionID
	number  uint64
}

func (id clientCallID) appendKey(b []byte) []byte {
	return binary.BigEndian.AppendUint64(id.session.append(append(b, tagOutcome)), id.number)
}

// A timer is a message that a service has left for itself.
type (
	timerName struct {
		text   string   // that the service has given it
		ticket ticketID // or, for a timeout, the reply that it is for
	}
	timer struct {
		at           grid.Time
		method, body []byte
		failure      *failure // or nil
		serves       ticketID // or 0: see tickets.go
	}
)

func (n timerName) appendKey(b []byte) []byte {
	if n.ticket != 0 {
		return wire.Uint(append(b, tagTimeout), n.ticket)
	}
	return append(append(b, tagTimer), n.text...)
}

func (t timer) appendValue(b []byte) []byte {
	return append(wire.Bytes(wire.Uint(wire.Uint(t.failure.append(b), t.serves), t.at), t.method), t.body...)
}

func readTimer(r *wire.Reader) timer {
	return timer{failure: readFailure(r), serves: ticketID(r.Uint()), at: grid.Time(r.Uint()), method: slices.Clone(r.Bytes()), body: slices.Clone(r.Rest())}
}
