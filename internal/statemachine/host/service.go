package host

import (
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// A service is one copy of a service: the one that runs here, or one that is arriving.
type service struct {
	shard *shard
	id    grid.ServiceID
	space store.SpaceID
	sum   store.Sum // of the whole space

	tenant *tenant
	share  *share

	// These are in the space, and move with it.
	head
	pending  records[callNumber, pendingCall]
	callees  records[calleeID, callee]
	callers  records[callerID, caller]
	tickets  records[ticketID, ticket]
	sessions records[sessionID, session]
	timers   records[timerName, timer]
	kept     records[keptID, keptOutcome]
	usage    usage
	outcomes map[clientCallID][]byte // those not yet written

	// These stay with the group.
	mail           mailbox // from services
	clients        mailbox
	early          map[earlyKey][]byte    // calls from services that wait for the one that they name
	earlyClients   map[clientCallID]*hold // calls from clients that wait for a lower number
	aside          aside                  // calls from services that wait for room for a reply
	debt           int64                  // fuel used beyond its turns; negative during a turn
	clientsAhead   int64                  // fuel that its clients' calls have had beyond its other messages, while those waited
	inTurns        bool
	wokenTurns     int // that it has had since it was idle, ahead of those with a backlog
	strandedCharge int // its part of Host.stranded
	leaving        *departure
	deletion       *deletion
	conduct
	hitches

	// These are derived, or this replica's own.
	mailBytes      int // the charge for its mailboxes and its early calls
	earlyBytes     int // the part of that for clients' early calls
	outcomeBytes   int // and for outcomes
	unanswered     tally
	timerBytes     int
	timeouts       int // among its timers
	longCalls      longCalls
	clientTickets  int
	failedTimers   int
	lackedRoom     int                      // timers and kept outcomes: see countFailure
	keptCharge     int                      // of its kept outcomes, in memory
	keptBytes      int64                    // of their bodies, in the store
	keptOrder      *btree.BTreeG[keptSlot]  // or nil
	chargedBytes   int                      // of records, as its shard has counted them
	subjects       *holdings                // or nil
	timerOrder     *btree.BTreeG[timerSlot] // or nil
	alarm          alarm                    // as it is in the host's queues
	storedHead     store.Sum
	unsaved        bool
	unsavedRecords int
	meter          meter
	sampled        sampledCall
	unlogged       holdUp
	heldSince      grid.Time // it has held its clients, or 0
}

// A head is a service's own counters.
type head struct {
	module     moduleHash
	clock      grid.Time     // its steady time, as of its last step: see clock.go
	shift      time.Duration // from its group's steady time to its own
	calendar   grid.Time     // what its handlers see, as of its last step
	sweepAt    grid.Time     // no record expires before this
	stoodStill time.Duration // of its clock, in which it could give no deferred reply: see tickets.go
	countedTo  grid.Time     // up to which that has been added, which may be ahead of the clock
	timersWait grid.Time     // no timer fires before its calendar shows this
	handled    uint64        // messages, which seeds its randomness
	chances    uint64        // how often its failures have been made due: see hasten
	lastCall   uint64
	lastTicket uint64
	data       store.Sum // of its own keys
	savedBytes int64     // of clients' outcomes
	largeBytes int64     // of those that are over HeldOutcomeBytes
	largest    int       // of the values that it has ever stored: a replaced one may still lie in a table
	importing  bool
	deleted    bool
	buried     bool // it is deleted, and its old space has been freed
	stripped   bool // it is deleted, and all but its records and copies of outcomes has been freed: see deletion.go
	standIn    bool // it is deleted, and its records were lost with a dead group

	seen, forgotten        stamps       // each stamp that a client has sent is in one, and no call with one of the second may run: see clients.go
	expired                expiredCalls // see eras.go
	marks, overdueOutcomes shelf
	givenBytes             int64 // see given.go
	drawn                  seeds // see trials.go
}

func appendSum(b []byte, s store.Sum) []byte {
	return wire.Uint(wire.Uint(wire.Fixed(b, s.Digest), s.Bytes), s.Keys)
}

func readSum(r *wire.Reader) store.Sum {
	return store.Sum{Digest: r.Fixed(), Bytes: int64(r.Uint()), Keys: int64(r.Uint())}
}

func (d *head) appendValue(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Bytes(b, d.module[:]), d.clock), d.sweepAt), d.timersWait)
	b = d.forgotten.append(d.seen.append(wire.Uint(wire.Uint(b, d.shift), d.calendar)))
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, d.handled), d.chances), d.lastCall), d.lastTicket)
	b = wire.Bool(wire.Uint(wire.Uint(wire.Uint(b, d.stoodStill), d.countedTo), d.largeBytes), d.buried)
	b = wire.Uint(d.overdueOutcomes.append(d.marks.append(wire.Bool(wire.Bool(b, d.standIn), d.stripped))), d.givenBytes)
	b = d.drawn.append(b)
	b = wire.Bool(wire.Bool(wire.Uint(wire.Uint(appendSum(b, d.data), d.savedBytes), d.largest), d.importing), d.deleted)
	return d.expired.append(b)
}

func readHead(r *wire.Reader) head {
	return head{
		module: readModuleHash(r), clock: grid.Time(r.Uint()), sweepAt: grid.Time(r.Uint()), timersWait: grid.Time(r.Uint()),
		shift: time.Duration(r.Uint()), calendar: grid.Time(r.Uint()), seen: readStamps(r), forgotten: readStamps(r),
		handled: r.Uint(), chances: r.Uint(), lastCall: r.Uint(), lastTicket: r.Uint(),
		stoodStill: time.Duration(r.Uint()), countedTo: grid.Time(r.Uint()), largeBytes: int64(r.Uint()), buried: r.Bool(), standIn: r.Bool(),
		stripped: r.Bool(), marks: readShelf(r), overdueOutcomes: readShelf(r), givenBytes: int64(r.Uint()), drawn: readSeeds(r),
		data: readSum(r), savedBytes: int64(r.Uint()), largest: int(r.Uint()), importing: r.Bool(), deleted: r.Bool(),
		expired: readExpiredCalls(r),
	}
}

var headKey = []byte{tagHead}

func (h *Host) create(id grid.ServiceID, row *control.Row) {
	s := h.newService(id, h.placeByModule(bornSpace(id), row.Module))
	s.unsaved, s.head = true, head{sweepAt: grid.Never, importing: row.Importing}
	if s.importing {
		// Its data may hold another service's tickets, maybe from another grid. Its own begin far from any of those.
		s.lastTicket = 1<<61 | machine.Mix(machine.Mix(0, uint64(id)), uint64(h.env.Wall()))>>3
	}
	h.adopt(s)
}

func (h *Host) newService(id grid.ServiceID, space store.SpaceID) *service {
	s := &service{shard: h.shards[space.Part()], id: id, space: space}
	if h.knows(id) {
		s.join(&h.rows[id])
	}
	return s
}

// adopt makes s the copy that runs here.
func (h *Host) adopt(s *service) {
	h.rows[s.id].service = s
	s.join(&h.rows[s.id])
	for _, c := range s.callees.rows.all {
		s.unanswered.add(c.tally)
	}
	for name, t := range s.timers.rows.all {
		s.countTimer(name, t, +1)
	}
	for id, t := range s.tickets.rows.all {
		s.countTicket(t.asker, +1)
		s.noteLongCall(id, t.asker)
	}
	for _, k := range s.kept.rows.all {
		s.countKept(k, +1)
	}
	s.chargeRecords(s.recordBytes())
	s.shard.unanswered += s.unanswered.calls
	if s.suspect() {
		s.shard.suspects++
	}
	h.arm(s)
}

// write replaces a pair whose sum the caller knows, and returns the new sum.
func (s *service) write(key, value []byte, old store.Sum) store.Sum {
	s.shard.store.Set(s.space, key, value)
	sum := store.SumOf(key, value)
	s.changed(key, value, true, sum.Minus(old))
	return sum
}

// insert is write for a key that has no value. If it is erased before the next checkpoint, it never reaches the disk.
func (s *service) insert(key, value []byte) {
	s.shard.store.Insert(s.space, key, value)
	s.changed(key, value, true, store.SumOf(key, value))
}

func (s *service) erase(key []byte, old store.Sum) {
	if key[0] <= tagOutcome && old.Keys > 0 { // they can be many and large, and scans cross them
		s.shard.store.Remove(s.space, key, int(old.Bytes))
	} else {
		s.shard.store.Unset(s.space, key)
	}
	s.changed(key, nil, false, store.Sum{}.Minus(old))
}

// changed accounts for every change to the space but a handler's.
func (s *service) changed(key, value []byte, present bool, delta store.Sum) {
	s.sum = s.sum.Plus(delta)
	if m := s.mirrored(); m != nil {
		start := len(m.open)
		m.record(key, value, present)
		s.leaving.commit(start, delta)
	}
}

// save writes all that is held back, after which the space is complete.
func (s *service) save() {
	if s.unsaved {
		s.saveRecords()
		s.saveHead()
		s.saveUsage()
		s.unsaved = false
	}
}

func (s *service) saveRecords() {
	s.pending.save(s)
	s.callees.save(s)
	s.callers.save(s)
	s.tickets.save(s)
	s.sessions.save(s)
	s.timers.save(s)
	s.kept.save(s)
	for _, id := range slices.SortedFunc(maps.Keys(s.outcomes), clientCallID.compare) {
		s.shard.key = id.appendKey(s.shard.key[:0])
		s.write(s.shard.key, s.outcomes[id], store.Sum{})
		s.shard.heldBytes -= heldSize(s.outcomes[id])
	}
	s.outcomes, s.unsavedRecords = nil, 0
}

func (s *service) saveHead() {
	s.shard.value = s.head.appendValue(s.shard.value[:0])
	s.storedHead = s.write(headKey, s.shard.value, s.storedHead)
}

// loadRecords reads the resident part of the space.
func (s *service) loadRecords() {
	s.shard.store.Scan(s.space, []byte{tagCallee}, nil, func(key, value []byte) bool {
		s.restore(key, value, store.SumOf(key, value))
		return true
	})
}

// restore brings memory in line with a pair of the space. An empty sum means that the key is gone.
func (s *service) restore(key, value []byte, sum store.Sum) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	switch key[0] {
	case tagHead:
		s.head, s.storedHead = readHead(&v), sum
	case tagUsage:
		s.usage = usage{v.Uint(), int64(v.Uint()), sum}
	case tagPending:
		s.pending.restore(callNumber(k.Uint()), readPendingCall(&v), sum)
	case tagCallee:
		s.callees.restore(calleeID(k.Uint()), readCallee(&v), sum)
	case tagCaller:
		s.callers.restore(callerID(k.Uint()), readCaller(&v), sum)
	case tagTicket:
		s.tickets.restore(ticketID(k.Uint()), readTicket(&v), sum)
	case tagSession:
		s.sessions.restore(readSessionID(&k), readSession(&v), sum)
	case tagTimer:
		s.timers.restore(timerName{text: string(key[1:])}, readTimer(&v), sum)
		s.timerOrder = nil
	case tagTimeout:
		s.timers.restore(timerName{ticket: ticketID(k.Uint())}, readTimer(&v), sum)
		s.timerOrder = nil
	case tagKept:
		s.kept.restore(keptID(k.Uint()), readKeptOutcome(&v), sum)
		s.keptOrder = nil
	}
}
