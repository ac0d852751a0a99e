package host

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/departure"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/requests"
	"meridian/internal/statemachine/host/sessions"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// A service is one copy of a service: the one that runs here, or one that is arriving.
//
// Its head, its usage and its tables are in its space, and move with it. What waits for it, and its place in the turns, stay with the
// group. The fields are in the order in which a call needs them, so that it waits for few lines of memory: see prefetch.go.
type service struct {
	// For a message to be posted.
	shard     *shard
	share     *share
	leaving   *departure.Departure
	id        grid.ServiceID
	inTurns   bool
	looksUp   bool // it is in lookups.services
	unsaved   bool
	partition bool // of a class: see partitions.go
	mail      mailbox.Mailbox

	// For any turn.
	tenant       *tenant
	deletion     *deletion
	debt         int64              // fuel used beyond its turns; negative during a turn
	clientsAhead int64              // fuel that its clients' calls have had beyond its other messages, while those waited
	clientsTaken int                // from its mailbox, since it was loaded: see migration.go
	wokenTurns   int                // that it has had since it was idle, ahead of those with a backlog
	heldSince    grid.Time          // it has held its clients, or 0; this replica's own
	alarm        alarm              // as it is in the host's queues
	meter        meter              // this replica's own
	firstRead    executor.FirstRead // likewise
	conduct
	lookup   lookup
	space    store.SpaceID
	sum      store.Sum // of the whole space
	records  record.Space
	account  budgets.Account
	incoming calls.Incoming
	head

	// For a client's call, a call that it makes, or an outcome.
	outgoing calls.Outgoing
	tickets  tickets.Table
	sessions sessions.Table
	sampled  sampledCall // this replica's own
	lastTurn turnTimes
	usage    usage

	// Seldom.
	timers     timers.Table
	stillUntil grid.Time                 // see standstill.go
	passing    map[string]timers.Passing // by instance, or under "" for a plain service
	retries    timers.Retries
	requests   *requests.Table // or nil: see requestTable
	storedHead store.Sum
	unlogged   holdUp // this replica's own
}

// A head is a service's own counters.
type head struct {
	module      modules.Hash
	clock       grid.Time     // its steady time, as of its last step: see clock.go
	shift       time.Duration // from its group's steady time to its own
	calendar    grid.Time     // what its handlers see, as of its last step
	sweepAt     grid.Time     // no record expires before this
	ticketShift time.Duration // from the time in which its tickets age to its clock, which jumps at a revival
	timersWait  grid.Time     // no timer fires before its calendar shows this
	handled     uint64        // messages, which seeds its randomness
	chances     uint64        // how often its failures have been made due: see hasten
	lastCall    uint64
	lastTicket  uint64
	data        store.Sum // of its own keys
	largest     int       // of the values that it has ever stored: a replaced one may still lie in a table
	importing   bool
	loaded      loadedState // what its revival has found, if it is still importing: see phase
	deleted     bool
	buried      bool  // it is deleted, and its old space has been freed
	stripped    bool  // it is deleted, and all but its records and copies of outcomes has been freed: see deletion.go
	standIn     bool  // it is deleted, and its records were lost with a dead group
	drawn       seeds // see trials.go

	retainedBytes int64 // see calls/retained.go
	sessions.Head
}

func appendSum(b []byte, s store.Sum) []byte {
	return wire.Uint(wire.Uint(wire.Fixed(b, s.Digest), s.Bytes), s.Keys)
}

func readSum(r *wire.Reader) store.Sum {
	return store.Sum{Digest: r.Fixed(), Bytes: int64(r.Uint()), Keys: int64(r.Uint())}
}

func (d *head) appendValue(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Bytes(b, d.module[:]), d.clock), d.sweepAt), d.timersWait)
	b = d.Forgotten.Append(d.Seen.Append(wire.Uint(wire.Uint(b, d.shift), d.calendar)))
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, d.handled), d.chances), d.lastCall), d.lastTicket)
	b = wire.Bool(wire.Uint(wire.Uint(wire.Uint(b, d.ticketShift), 0), d.LargeBytes), d.buried)
	b = wire.Uint(d.Overdue.Append(d.Watermarks.Append(wire.Bool(wire.Bool(b, d.standIn), d.stripped))), d.retainedBytes)
	b = d.drawn.append(b)
	b = wire.Bool(wire.Flagged(wire.Uint(wire.Uint(appendSum(b, d.data), d.SavedBytes), d.largest), d.importing, uint64(d.loaded)), d.deleted)
	return d.Expired.Append(b)
}

// readHead skips a number that was in use up to format 26.
func readHead(r *wire.Reader) (d head) {
	d.module, d.clock, d.sweepAt, d.timersWait = modules.ToHash(r.Bytes()), grid.Time(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint())
	d.shift, d.calendar, d.Seen, d.Forgotten = time.Duration(r.Uint()), grid.Time(r.Uint()), sessions.ReadStamps(r), sessions.ReadStamps(r)
	d.handled, d.chances, d.lastCall, d.lastTicket = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	d.ticketShift, _, d.LargeBytes, d.buried = time.Duration(r.Uint()), r.Uint(), int64(r.Uint()), r.Bool()
	d.standIn, d.stripped, d.Watermarks, d.Overdue, d.retainedBytes = r.Bool(), r.Bool(), sessions.ReadHistory(r), sessions.ReadHistory(r), int64(r.Uint())
	d.drawn = readSeeds(r)
	d.data, d.SavedBytes, d.largest = readSum(r), int64(r.Uint()), int(r.Uint())
	importing, found := r.Flagged()
	d.importing, d.loaded, d.deleted = importing, loadedState(found), r.Bool()
	d.Expired = sessions.ReadExpiredCalls(r)
	return d
}

// These, with SweepBy and ChargeWrite, implement sessions.Service.

func (d *head) Clock() grid.Time { return d.clock }
func (d *head) Deleted() bool    { return d.deleted }
func (d *head) StandIn() bool    { return d.standIn }

func (s *service) ID() grid.ServiceID { return s.id }

var headKey = []byte{record.TagHead}

func (h *Host) create(id grid.ServiceID, row *control.Row) {
	s := h.newService(id, h.placeByModule(keyspace.Born(id), row.Module))
	s.unsaved, s.head = true, head{sweepAt: grid.Never, importing: row.Importing}
	if s.importing {
		s.avoidImportedTickets()
		s.setMigrationRuns(migrations.Plan(row.InForce.GetMigrations()).Runs())
	}
	h.adopt(s)
}

// avoidImportedTickets is for data that may hold another service's tickets, maybe from another grid. Its own begin far from any of those.
func (s *service) avoidImportedTickets() {
	s.lastTicket = 1<<61 | machine.Mix(machine.Mix(0, uint64(s.id)), uint64(s.shard.env.Wall()))>>3
}

func (h *Host) newService(id grid.ServiceID, space store.SpaceID) *service {
	w := h.shards[space.Part()]
	s := &service{shard: w, id: id, space: space, account: budgets.Account{Ledger: &w.ledger}}
	s.records = record.Space{Pairs: pairsOf{s}, Scratch: &w.scratch}
	s.incoming.Init(&s.records, &s.account, &s.retainedBytes)
	s.outgoing.Init(&s.records, &s.account)
	s.tickets.Init(&s.records, &s.account)
	s.sessions.Init(&s.records, &s.account, s, &s.Head, &w.heldBytes)
	s.timers.Init(&s.records, &s.account, &s.chances, &s.tickets)
	s.retries.Init(&s.records, &s.account, &s.chances)
	if h.knows(id) {
		s.join(&h.rows[id])
	}
	return s
}

// adopt makes s the copy that runs here.
func (h *Host) adopt(s *service) {
	h.setService(s.id, s)
	s.join(&h.rows[s.id])
	s.incoming.Adopt()
	s.outgoing.Adopt()
	s.tickets.Adopt(s.timers.HasTimeout)
	s.sessions.Adopt()
	s.timers.Adopt()
	s.retries.Adopt()
	s.account.Settle()
	if s.suspect() {
		s.shard.suspects++
	}
	h.arm(s)
}

// disown takes a service that has left out of the group's budgets and alarms.
func (h *Host) disown(s *service) {
	s.account.Unanswered -= s.outgoing.Unanswered().Calls
	s.share.Kept -= s.retries.BodyBytes()
	s.account.Close()
	h.setAlarm(s, alarm{})
}

// pairsOf implements record.Pairs.
type pairsOf struct{ *service }

func (s pairsOf) Tracked() bool                 { return s.tracked() }
func (s pairsOf) Get(key []byte) ([]byte, bool) { return s.shard.store.Get(s.space, key) }

func (s pairsOf) Fetch(names [][]byte) {
	keys := s.shard.fetched[:0]
	for _, name := range names {
		keys = append(keys, store.Key{Space: s.space, Name: name})
	}
	s.shard.store.Fetch(keys)
}

func (s pairsOf) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.shard.store.Scan(s.space, from, to, visit)
}

func (s pairsOf) Write(key, value []byte, old store.Sum) store.Sum {
	s.shard.store.Set(s.space, key, value)
	sum := store.SumOf(key, value)
	s.changed(key, value, true, sum.Minus(old))
	return sum
}

func (s pairsOf) Insert(key, value []byte) {
	s.shard.store.Insert(s.space, key, value)
	s.changed(key, value, true, store.SumOf(key, value))
}

func (s pairsOf) Erase(key []byte, old store.Sum) {
	if key[0] <= record.TagOutcome && old.Keys > 0 { // they can be many and large, and scans cross them
		s.shard.store.Remove(s.space, key, int(old.Bytes))
	} else {
		s.shard.store.Unset(s.space, key)
	}
	s.changed(key, nil, false, store.Sum{}.Minus(old))
}

// changed accounts for every change to the space but a handler's.
func (s *service) changed(key, value []byte, present bool, delta store.Sum) {
	s.sum = s.sum.Plus(delta)
	if s.mirrored() {
		s.leaving.RecordChange(key, value, present, delta)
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

// savedSum is the same on all replicas. The field is not, since they write a service's records back at moments of their own.
func (s *service) savedSum() store.Sum {
	s.save()
	return s.sum
}

func (s *service) saveRecords() {
	s.outgoing.Save()
	s.incoming.Save()
	s.tickets.Save()
	s.sessions.Save()
	s.timers.Save()
	if s.retries.Save(); s.requests != nil {
		s.requests.Save()
	}
	s.sessions.SaveOutcomes()
	s.records.Unsaved = 0
}

func (s *service) saveHead() {
	s.shard.scratch.Value = s.head.appendValue(s.shard.scratch.Value[:0])
	s.storedHead = s.records.Write(headKey, s.shard.scratch.Value, s.storedHead)
}

// loadRecords reads the resident part of the space.
func (s *service) loadRecords() {
	s.shard.store.Scan(s.space, []byte{record.TagCallee}, nil, func(key, value []byte) bool {
		s.restore(key, value, store.SumOf(key, value))
		return true
	})
}

// restore brings memory in line with a pair of the space. An empty sum means that the key is gone.
func (s *service) restore(key, value []byte, sum store.Sum) {
	switch v := wire.Read(value); key[0] {
	case record.TagHead:
		s.head, s.storedHead = readHead(&v), sum
	case record.TagUsage:
		s.usage = usage{v.Uint(), int64(v.Uint()), sum}
	case record.TagPending, record.TagCallee:
		s.outgoing.Restore(key, value, sum)
	case record.TagCaller:
		s.incoming.Restore(key, value, sum)
	case record.TagTicket, record.TagCheck, record.TagOwner:
		s.tickets.Restore(key, value, sum)
	case record.TagSession:
		s.sessions.Restore(key, value, sum)
	case record.TagTimer, record.TagTimeout:
		s.timers.Restore(key, value, sum)
	case record.TagRetry:
		s.retries.Restore(key, value, sum)
	case record.TagRequest, record.TagProgress:
		s.requestTable().Restore(key, value, sum)
	}
}
