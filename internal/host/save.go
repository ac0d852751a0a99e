package host

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"meridian/internal/grid"
	"meridian/internal/machine"
	"meridian/internal/sandbox"
	"meridian/internal/store"
	"meridian/internal/wire"
)

const savedFormat = 2

// Tidy does a little of the next Save's work, and reports whether it has been through all services.
// Spread over many entries, it leaves Save only what was touched meanwhile.
func (h *Host) Tidy() (done bool) {
	for records := 0; !h.limits.TidyRecords.Reached(records); h.tidied++ {
		if h.tidied >= len(h.rows) {
			h.tidied = 0
			return true
		}
		if s := h.rows[h.tidied].service; s != nil && s.unsaved {
			records += 4 + len(s.callers.changed) + len(s.sessions.changed) + len(s.outcomes)
			s.save()
		}
	}
	return false
}

// Save implements machine.Logic. It returns all that is in no service's space.
func (h *Host) Save() []byte {
	b := append(make([]byte, 0, 64<<10+h.waitingBytes()*9/8), savedFormat)
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, h.version), h.pumpedAt), h.behindSince), h.freeBytes)
	for s := range h.services {
		s.save()
		b = s.appendState(wire.Uint(b, s.id))
	}
	b = wire.Uint(b, 0)
	for _, w := range h.crews {
		for s := range w.turns.all {
			b = wire.Uint(b, s.id)
		}
	}
	b = wire.Uint(wire.Uint(b, 0), len(h.parked))
	for _, id := range slices.Sorted(maps.Keys(h.parked)) {
		b = appendMessages(wire.Uint(b, id), h.parked[id])
	}
	b = wire.Uint(b, len(h.compiling))
	for _, hash := range h.compilingInOrder() {
		b = wire.Bytes(b, hash[:])
	}
	return h.appendMoves(b)
}

// Load returns a host as it was saved, or for nil a new one. The function compiles a module.
func Load(env *machine.Env, saved []byte, load func([]byte) (sandbox.Program, error)) (*Host, error) {
	h := &Host{
		env: env, limits: &env.Limits.Host, freeBytes: math.MaxInt64, behindSince: grid.Never, choresChanged: true,
		ids: map[string]grid.ServiceID{}, parked: map[grid.ServiceID][][]byte{},
		steadyAlarms: newAlarmQueue(), wallAlarms: newAlarmQueue(),
		departures: map[grid.MoveID]*departure{}, oldCopies: map[grid.MoveID]*oldCopy{},
		arrivals: map[grid.MoveID]*arrival{}, settling: map[grid.MoveID]uint64{},
		compiling: map[moduleHash]struct{}{}, programs: programs{load: load, idle: map[moduleHash][]sandbox.Program{}},
	}
	for i := range h.crews {
		h.crews[i] = &crew{host: h, env: env, limits: h.limits, store: env.Store}
	}
	if saved == nil {
		return h, nil
	}
	r := wire.Read(saved)
	if r.Uint() != savedFormat {
		return nil, machine.ErrFormat
	}
	h.version, h.pumpedAt, h.behindSince, h.freeBytes = r.Uint(), grid.Time(r.Uint()), grid.Time(r.Uint()), int64(r.Uint())
	h.loadRows()
	for id := grid.ServiceID(r.Uint()); id != 0 && h.mustKnow(id, &r); id = grid.ServiceID(r.Uint()) {
		s := h.newService(id, store.SpaceID(r.Uint()))
		s.readState(&r)
		s.loadRecords()
		h.adopt(s)
		h.watchMailbox(s)
	}
	for s := h.readService(&r); s != nil; s = h.readService(&r) {
		s.enlist()
	}
	for range r.Count() {
		id := grid.ServiceID(r.Uint())
		for _, message := range readMessages(&r) {
			h.parked[id] = append(h.parked[id], message)
			h.parkedBytes += len(message)
		}
	}
	for range r.Count() {
		h.compiling[readModuleHash(&r)] = struct{}{}
	}
	if h.readMoves(&r); r.Err() != nil {
		return nil, fmt.Errorf("%w: the group's saved state: %w", store.ErrDamaged, r.Err())
	}
	return h, nil
}

func (h *Host) mustKnow(id grid.ServiceID, r *wire.Reader) bool {
	if !h.knows(id) {
		r.Fail()
	}
	return h.knows(id)
}

// readService reads the id of a service that runs here, or the 0 that ends a list.
func (h *Host) readService(r *wire.Reader) *service {
	if id := grid.ServiceID(r.Uint()); id != 0 && h.mustKnow(id, r) {
		return h.rows[id].service
	}
	return nil
}

func appendMessages(b []byte, messages [][]byte) []byte {
	b = wire.Uint(b, len(messages))
	for _, message := range messages {
		b = wire.Bytes(b, message)
	}
	return b
}

func readMessages(r *wire.Reader) (messages [][]byte) {
	for range r.Count() {
		if message := r.Bytes(); len(message) > 0 {
			messages = append(messages, slices.Clone(message))
		}
	}
	return messages
}

func (s *service) appendState(b []byte) []byte {
	b = wire.Uint(appendSum(wire.Uint(b, s.space), s.sum), s.debt)
	b = wire.Uint(wire.Uint(b, s.window), s.windowAt)
	for _, q := range [...]*queue[[]byte]{&s.mail, &s.lobby} {
		b = wire.Uint(b, q.len())
		for message := range q.all {
			b = wire.Bytes(b, message)
		}
	}
	b = wire.Uint(b, len(s.early))
	for _, key := range slices.SortedFunc(maps.Keys(s.early), earlyKey.compare) {
		b = wire.Bytes(wire.Uint(wire.Uint(b, key.from), key.after), s.early[key])
	}
	b = wire.Uint(b, len(s.earlyClients))
	for _, id := range slices.SortedFunc(maps.Keys(s.earlyClients), clientCallID.compare) {
		held := s.earlyClients[id]
		b = appendMessages(wire.Uint(wire.Uint(id.session.append(b), id.number), held.until), held.attempts)
	}
	return b
}

func (s *service) readState(r *wire.Reader) {
	s.sum, s.debt = readSum(r), int64(r.Uint())
	s.window, s.windowAt = int(r.Uint()), grid.Time(r.Uint())
	for _, q := range [...]*queue[[]byte]{&s.mail, &s.lobby} {
		for _, message := range readMessages(r) {
			q.push(message)
			s.countMail(len(message))
		}
	}
	for range r.Count() {
		s.keepEarly(earlyKey{grid.ServiceID(r.Uint()), r.Uint()}, slices.Clone(r.Bytes()))
	}
	for range r.Count() {
		id, until := clientCallID{readSessionID(r), r.Uint()}, grid.Time(r.Uint())
		for _, attempt := range readMessages(r) {
			s.crew.holdEarly(s, id, attempt, until)
		}
	}
}

func appendByMove[V any](b []byte, moves map[grid.MoveID]V, encode func(V, []byte) []byte) []byte {
	b = wire.Uint(b, len(moves))
	for _, move := range inOrder(moves) {
		b = encode(moves[move], wire.Uint(b, move))
	}
	return b
}

func (h *Host) appendMoves(b []byte) []byte {
	b = appendByMove(b, h.departures, (*departure).append)
	b = appendByMove(b, h.arrivals, (*arrival).append)
	b = appendByMove(b, h.settling, func(index uint64, b []byte) []byte { return wire.Uint(b, index) })
	return appendByMove(b, h.oldCopies, func(old *oldCopy, b []byte) []byte {
		return wire.Uint(wire.Uint(wire.Uint(b, old.space), old.began), old.freeAt)
	})
}

func (h *Host) readMoves(r *wire.Reader) {
	for range r.Count() {
		h.readDeparture(grid.MoveID(r.Uint()), r)
	}
	for range r.Count() {
		h.readArrival(grid.MoveID(r.Uint()), r)
	}
	for range r.Count() {
		move := grid.MoveID(r.Uint())
		h.settling[move] = r.Uint()
	}
	for range r.Count() {
		move := grid.MoveID(r.Uint())
		h.oldCopies[move] = &oldCopy{store.SpaceID(r.Uint()), r.Uint(), grid.Time(r.Uint())}
	}
}

func (d *departure) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, d.service.id), d.destination), d.began)
	b = wire.Uint(wire.Bool(wire.Uint(b, d.stage), d.paused), d.frozenAt)
	b = wire.Uint(b, d.journal.len())
	for key := range d.journal.all {
		b = wire.Bytes(b, key)
	}
	b = wire.Uint(wire.Int(wire.Uint(wire.Uint(wire.Uint(b, d.badLooks), d.fresh), d.slowdown), int64(d.credit)), d.lookAt)
	return wire.Uint(wire.Uint(wire.Uint(b, d.lastJournal), d.sentKeys), d.sentBytes)
}

func (h *Host) readDeparture(move grid.MoveID, r *wire.Reader) {
	d := &departure{
		move: move, service: h.readService(r), destination: grid.GroupID(r.Uint()), began: r.Uint(),
		stage: departureStage(r.Uint()), paused: r.Bool(), frozenAt: grid.Time(r.Uint()), noted: map[string]struct{}{},
	}
	for range r.Count() {
		d.note(r.Bytes())
	}
	d.badLooks, d.fresh, d.slowdown, d.credit, d.lookAt = int(r.Uint()), int(r.Uint()), int(r.Uint()), int(r.Int()), grid.Time(r.Uint())
	d.lastJournal, d.sentKeys, d.sentBytes = int(r.Uint()), int(r.Uint()), int64(r.Uint())
	if d.service == nil {
		r.Fail()
		return
	}
	h.departures[move] = d
	if d.stage != queued {
		d.service.leaving = d
	}
}

func (a *arrival) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, a.source), a.bytes), a.bytesPerSecond)
	b = wire.Bool(wire.Uint(wire.Bool(wire.Bool(b, a.paused), a.copied), a.checkedAt), a.hollow)
	return appendSum(wire.Uint(wire.Bool(wire.Bool(b, a.missing), a.sealed), a.service.id), a.service.sum)
}

func (h *Host) readArrival(move grid.MoveID, r *wire.Reader) {
	a := &arrival{
		move: move, source: grid.GroupID(r.Uint()), bytes: int64(r.Uint()), bytesPerSecond: int64(r.Uint()),
		paused: r.Bool(), copied: r.Bool(), checkedAt: r.Uint(), hollow: r.Bool(), missing: r.Bool(), sealed: r.Bool(),
		service: h.newService(grid.ServiceID(r.Uint()), arrivedSpace(move)),
	}
	a.service.sum = readSum(r)
	if a.copied && !a.missing {
		a.service.loadRecords()
	}
	h.arrivals[move] = a
}
