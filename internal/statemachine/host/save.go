package host

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

const savedFormat = 19

// Formats has the version of what this package writes, for package formats.
var Formats = []int{savedFormat}

// Tidy does a little of the next Save's work, and reports whether it has been through all services.
// Spread over many entries, it leaves Save only what was touched meanwhile.
func (h *Host) Tidy() (done bool) {
	h.tidied = h.saveServices(h.tidied, h.limits.TidyRecords.Reached)
	if done = h.tidied >= len(h.own); done {
		h.tidied = 0
	}
	return done
}

// recordsPerMicrosecond is about how fast records are written back.
const recordsPerMicrosecond = 2

// saveServices writes back the services from a place in Host.own on, until that is enough records. It returns where it has stopped.
func (h *Host) saveServices(next int, enough func(records int) bool) int {
	var unsaved [store.Parts][]*service
	records := 0
	for ; next < len(h.own) && !enough(records); next++ {
		if s := h.rows[h.own[next]].service; s.unsaved {
			records += 4 + s.records.Unsaved + s.sessions.UnsavedOutcomes()
			unsaved[s.space.Part()] = append(unsaved[s.space.Part()], s)
		}
	}
	save := func(part int) {
		for _, s := range unsaved[part] {
			s.save()
		}
	}
	if h.worthSpreading(time.Duration(records/recordsPerMicrosecond) * time.Microsecond) {
		h.parallelism.Spread(store.Parts, save)
		return next
	}
	for part := range unsaved {
		save(part)
	}
	return next
}

// Save implements machine.Logic. It returns all that is in no service's space.
func (h *Host) Save() (parts [][]byte) {
	b := append(make([]byte, 0, mailbox.PartBytes), savedFormat)
	b = h.disk.append(wire.Uint(wire.Uint(wire.Uint(b, h.routes.Version), h.pumpedAt), h.overdrawn))
	h.saveTenants()
	h.saveMigrations()
	h.saveWatch()
	h.saveServices(0, func(int) bool { return false })
	for s := range h.services {
		b = s.appendState(wire.Uint(b, s.id))
	}
	b = wire.Uint(b, 0)
	for i := range ringQueues {
		for _, w := range h.shards {
			for _, sh := range w.turns {
				for s := range sh.queues()[i].All {
					b = wire.Uint(b, s.id)
				}
			}
		}
		b = wire.Uint(b, 0)
	}
	b = wire.Uint(b, len(h.parked))
	for _, id := range slices.Sorted(maps.Keys(h.parked)) {
		b = h.savedParts.AppendMessages(wire.Uint(b, id), h.parked[id].messages)
	}
	b = wire.Uint(wire.Uint(h.appendNotices(b), h.overrun), h.lastSlowShard)
	b = wire.Uint(wire.Uint(wire.Uint(b, h.stranded), h.strandedAt), h.slowUntil)
	b = wire.Uint(h.residences.append(b), len(h.compiling))
	for _, hash := range h.compilingInOrder() {
		b = wire.Bytes(b, hash[:])
	}
	h.track()
	b = h.appendMoves(h.appendOverflows(h.roll.append(h.doubts.append(b))))
	for _, group := range h.condemned {
		b = wire.Uint(b, group)
	}
	parts, h.savedParts = append(h.savedParts, b), nil
	return parts
}

// IdenticalSpaces returns, in order, the services' spaces that have the same pairs on every replica that saves
// after the same entry. An arriving service's is not among them: each replica fetches its own copy.
func (h *Host) IdenticalSpaces() (spaces []store.SpaceID) {
	for s := range h.services {
		spaces = append(spaces, s.space)
	}
	for _, old := range h.oldCopies {
		spaces = append(spaces, old.space)
	}
	slices.Sort(spaces)
	return spaces
}

// Totals returns, just after Save, what the space of each service that runs here adds up to. A catch-up is checked by them.
func (h *Host) Totals() (totals []store.Total) {
	for s := range h.services {
		totals = append(totals, store.Total{Space: s.space, Sum: s.sum})
	}
	return totals
}

// Load returns a host as it was saved, or for nil a new one. The function compiles a module.
func Load(env *machine.Env, saved []byte, load func([]byte) (sandbox.Program, error)) (*Host, error) {
	h := &Host{
		env: env, limits: &env.Limits.Host, moves: &env.Limits.Move, tasksChanged: true,
		programs: programs{load: load, modules: map[moduleHash]*loadedModule{}, evicted: map[moduleHash]bool{}},
	}
	h.programs.returned.L = &h.programs.mu
	if err := h.load(saved); err != nil {
		return nil, err
	} else if saved != nil {
		h.openLogs()
	}
	return h, nil
}

// Reload saves and loads all that is replicated, between two entries. That must change nothing, which a simulation checks.
func (h *Host) Reload() error {
	finals, tasksChanged := h.finals, h.tasksChanged
	h.keptCopies = map[grid.MoveID]localCopy{}
	for move, a := range h.arrivals { // Save would take their batches for written, and no checkpoint follows
		h.keptCopies[move], a.copy.batches, a.copy.saved = a.copy, nil, 0
	}
	err := h.load(slices.Concat(h.Save()...))
	h.finals, h.tasksChanged, h.keptCopies = finals, tasksChanged, nil
	return err
}

func (h *Host) load(saved []byte) error {
	env := h.env
	h.replicated = replicated{
		disk: unlimitedCredit, recheckAt: grid.Never, parked: map[grid.ServiceID]parked{}, overflows: map[grid.ServiceID]overflow{},
		steadyAlarms: newAlarmQueue(), wallAlarms: newAlarmQueue(), compiling: map[moduleHash]struct{}{},
		sourceEnd: newSourceEnd(h), destinationEnd: newDestinationEnd(h),
		deeds: deeds{owners: map[grid.ServiceID][]grid.GroupID{}}, unproven: unproven{claims: map[claim]int{}},
	}
	h.residences.byHash, h.residences.pinned, h.programs.allowed = map[moduleHash]*residence{}, map[grid.MoveID]moduleHash{}, map[moduleHash]int{}
	for i := range h.shards {
		h.shards[i] = &shard{host: h, env: env, limits: h.limits, store: env.Store, ledger: budgets.Ledger{Env: env, Limits: h.limits, Pools: &h.round.Pools}}
		h.shards[i].changedTimers = map[timers.Name]int{}
		h.shards[i].executor.Init(env.Store, h.limits)
	}
	if saved == nil {
		return nil
	}
	r := wire.Read(saved)
	if r.Uint() != savedFormat {
		return machine.ErrFormat
	}
	h.routes.Version, h.pumpedAt, h.overdrawn, h.disk = r.Uint(), grid.Time(r.Uint()), int64(r.Uint()), readDiskCredit(&r)
	h.loadRows()
	for id := grid.ServiceID(r.Uint()); id != 0 && h.mustKnow(id, &r); id = grid.ServiceID(r.Uint()) {
		s := h.newService(id, store.SpaceID(r.Uint()))
		s.readState(&r)
		// Save leaves every service with a head, and nothing erases one. If the store has failed, it reads as empty.
		if s.loadRecords(); s.storedHead.Keys == 0 && r.Err() == nil {
			return cmp.Or(env.Store.Err(), fmt.Errorf("%w: the state of service %d is missing", store.ErrDamaged, id))
		}
		h.adopt(s)
		h.countLiving(id, +1)
	}
	for i := range ringQueues {
		for s := h.readService(&r); s != nil; s = h.readService(&r) {
			s.enlistIn(s.ring().queues()[i])
		}
	}
	for range r.Count() {
		id := grid.ServiceID(r.Uint())
		for _, message := range mailbox.ReadMessages(&r) {
			h.keepParked(id, message)
		}
	}
	h.readNotices(&r)
	h.overrun, h.lastSlowShard = int64(r.Uint()), int(r.Uint()%store.Parts)
	h.stranded, h.strandedAt, h.slowUntil = int(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint())
	h.readResidences(&r)
	for range r.Count() {
		h.compiling[readModuleHash(&r)] = struct{}{}
	}
	h.doubts = readDoubts(&r)
	h.loadLookups()
	h.loadMigrations()
	h.loadWatch()
	h.loadSecret()
	h.loadDeeds()
	h.roll.read(&r)
	h.readOverflows(&r)
	for h.readMoves(&r); r.More(); {
		h.condemned = append(h.condemned, uint32(r.Uint()))
	}
	if r.Err() != nil {
		return fmt.Errorf("%w: the group's saved state: %w", store.ErrDamaged, r.Err())
	}
	h.track()
	return nil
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

func (s *service) appendState(b []byte) []byte {
	parts := &s.shard.host.savedParts
	b = wire.Int(s.mail.AppendQueues(wire.Int(appendSum(wire.Uint(b, s.space), s.sum), s.debt), parts), s.clientsAhead)
	b = s.deletion.append(s.conduct.append(wire.Uint(wire.Uint(b, s.account.StrandedBytes), s.wokenTurns)))
	return s.mail.AppendRest(append(b, 0, 0), parts) // see readState
}

func (s *service) readState(r *wire.Reader) {
	s.sum, s.debt = readSum(r), r.Int()
	s.mail.ReadQueues(r)
	s.clientsAhead, s.account.StrandedBytes, s.wokenTurns = r.Int(), int(r.Uint()), int(r.Uint())
	s.conduct, s.deletion = readConduct(r), readDeletion(r)
	_, _ = r.Uint(), readHitches(r) // earlier builds kept a watch for each service
	s.shard.slowUntil = max(s.shard.slowUntil, s.slowUntil)
	s.mail.ReadRest(r, &s.shard.limits.MaxHeldAttempts)
	for l := range s.mail.Lines {
		if l.Needs.Toward != 0 {
			s.shard.host.mustKnow(l.Needs.Toward, r)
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

// appendEnds is appendByMove with a 0 before each record: see save_unstaged.go.
func appendEnds[V any](b []byte, moves map[grid.MoveID]V, encode func(V, []byte) []byte) []byte {
	b = wire.Uint(b, len(moves))
	for _, move := range inOrder(moves) {
		b = encode(moves[move], wire.Uint(append(b, 0), move))
	}
	return b
}

func readEnds(r *wire.Reader, read, readUnstaged func(grid.MoveID, *wire.Reader)) {
	for range r.Count() {
		if move := grid.MoveID(r.Uint()); move != 0 {
			readUnstaged(move, r)
		} else {
			read(grid.MoveID(r.Uint()), r)
		}
	}
}

func (h *Host) appendMoves(b []byte) []byte {
	b = appendEnds(b, h.departures, (*departure).append)
	b = appendEnds(b, h.arrivals, (*arrival).append)
	b = appendByMove(b, h.heldCopies, h.appendHeldCopies)
	b = appendByMove(b, h.settling, func(index uint64, b []byte) []byte { return wire.Uint(b, index) })
	return appendByMove(b, h.oldCopies, func(old *oldCopy, b []byte) []byte {
		return wire.Uint(old.offer.append(wire.Uint(b, old.space)), old.freeAt)
	})
}

func (h *Host) readMoves(r *wire.Reader) {
	readEnds(r, h.readDeparture, h.readUnstagedDeparture)
	readEnds(r, h.readArrival, h.readUnstagedArrival)
	for range r.Count() {
		h.readHeldCopies(grid.MoveID(r.Uint()), r)
	}
	for range r.Count() {
		move := grid.MoveID(r.Uint())
		h.settling[move] = r.Uint()
	}
	for range r.Count() {
		move := grid.MoveID(r.Uint())
		h.oldCopies[move] = &oldCopy{store.SpaceID(r.Uint()), readOffer(r), grid.Time(r.Uint())}
	}
}

func (o Offer) append(b []byte) []byte {
	b = wire.Uint(wire.Bool(wire.Uint(wire.Uint(wire.Uint(b, o.Space), o.Since), o.Bytes), o.InRounds), o.Mirrored)
	return wire.Uint(b, o.Reader)
}

func readOffer(r *wire.Reader) Offer {
	return Offer{Space: store.SpaceID(r.Uint()), Since: r.Uint(), Bytes: int64(r.Uint()), InRounds: r.Bool(), Mirrored: r.Uint(), Reader: grid.GroupID(r.Uint())}
}

func (d *departure) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, d.service.id), d.destination), d.state), d.since)
	b = d.offer.append(wire.Bool(b, d.paused))
	b = wire.Uint(wire.Uint(wire.Bool(wire.Int(b, d.credit), d.slowed), d.sentBytes), d.reportAt)
	b = wire.Uint(wire.Uint(wire.Uint(b, d.unacked), d.mark), d.mirroredAt)
	b = d.service.shard.host.savedParts.AppendMessages(b, d.copied.messages)
	m := d.mirror
	if b = wire.Bool(b, m != nil); m == nil {
		return b
	}
	return m.append(b)
}

func (h *Host) readDeparture(move grid.MoveID, r *wire.Reader) {
	d := &departure{
		move: move, service: h.readService(r), destination: grid.GroupID(r.Uint()), state: min(movestate.Source(r.Uint()), movestate.Abandoned), since: grid.Time(r.Uint()),
		paused: r.Bool(), offer: readOffer(r), credit: r.Int(), slowed: r.Bool(), sentBytes: int64(r.Uint()), reportAt: grid.Time(r.Uint()),
		unacked: int64(r.Uint()), mark: r.Uint(), mirroredAt: grid.Time(r.Uint()),
	}
	if h.loadDeparture(d, r) && r.Bool() {
		d.mirror = readMirror(r, backlogSpace(d))
	}
}

// loadDeparture reads a departure's held messages, and reports false if it has no service.
func (h *Host) loadDeparture(d *departure, r *wire.Reader) bool {
	if d.service == nil {
		r.Fail()
		return false
	}
	for _, message := range mailbox.ReadMessages(r) {
		d.copied.add(message)
		d.service.mail.Count(message, +1)
	}
	h.departures[d.move], d.service.leaving = d, d
	return true
}

func (a *arrival) append(b []byte) []byte {
	b = wire.Fixed(wire.Uint(wire.Uint(wire.Uint(b, a.source), a.bytes), a.bytesPerSecond), math.Float64bits(a.load))
	b = wire.Uint(wire.Bool(wire.Uint(wire.Bool(wire.Bool(wire.Bool(b, a.urgent), a.paused), a.inRounds), a.state), a.inLog), a.through)
	b = wire.Uint(b, a.recordsFrom)
	return a.copy.save(a.service.shard.host, wire.Uint(appendSum(wire.Uint(b, a.service.id), a.service.sum), a.recordBytes))
}

func (h *Host) readArrival(move grid.MoveID, r *wire.Reader) {
	h.loadArrival(&arrival{
		move: move, source: grid.GroupID(r.Uint()), bytes: int64(r.Uint()), bytesPerSecond: int64(r.Uint()), load: math.Float64frombits(r.Fixed()),
		urgent: r.Bool(), paused: r.Bool(), inRounds: r.Bool(), state: min(movestate.Destination(r.Uint()), movestate.Refused), inLog: r.Bool(), through: r.Uint(), recordsFrom: r.Uint(),
	}, r)
}

// loadArrival reads an arrival's service and its copy.
func (h *Host) loadArrival(a *arrival, r *wire.Reader) {
	a.service = h.newService(grid.ServiceID(r.Uint()), h.loadPin(a.move))
	a.service.sum, a.recordBytes = readSum(r), int(r.Uint())
	h.arrivals[a.move] = a
	h.loadCopy(a, r)
}
