// Package sessions keeps what a service remembers of its clients, so that each of their calls runs once, and in order.
//
// Clients resend, so a service keeps the outcome of each call until the client says that it has it (outcomes.go). After
// grid.OutcomeTTL it keeps it only until the space is needed (history.go).
//
// No call runs twice, whatever any clock shows. Every attempt at a call has the same session, number and timestamp.
// Once the call has run, one of these three holds for ever, and each keeps an attempt from running:
//
//  1. The service has the session's record, whose count of calls that ran includes this one.
//  2. The call's timestamp is no later than the session's watermark. A record is only removed by forgetSession, which leaves
//     a watermark with the newest timestamp that the session ran.
//  3. The call's timestamp is in Head.Forgotten. When a watermark has no space, that takes in every timestamp up to the watermark's
//     that the service has seen (stamps.go), and it never loses one. All three move with the service.
//
// Clocks only decide when to forget, and so whether new calls are served: those need timestamps outside Forgotten. That is why it
// grows as late as can be, and records only give way to watermarks when their timestamps are old by the settled wall time, which
// leaves out recent forward jumps. A timestamp that is merely out of step with the wall time is refused with no record, so that the call
// can be sent again when the clocks agree. A call that carries a recent era needs none outside Forgotten: eras.go has that argument.
package sessions

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// An ID names a session.
type ID grid.SessionID

// Append encodes the name.
func (id ID) Append(b []byte) []byte { return wire.Fixed(wire.Fixed(b, id[0]), id[1]) }

// ReadID reads what Append wrote.
func ReadID(r *wire.Reader) ID { return ID{r.Fixed(), r.Fixed()} }

// AppendKey implements record.Key.
func (id ID) AppendKey(b []byte) []byte { return id.Append(append(b, record.TagSession)) }

func (id ID) compare(o ID) int { return slices.Compare(id[:], o[:]) }

// A CallID names a client's call within its service.
type CallID struct {
	Session ID
	Number  uint64
}

// IDOf returns the name of a call.
func IDOf(c *grid.ClientCall) CallID { return CallID{ID(c.Session), c.Number} }

// Compare orders calls by session, and then by number.
func (id CallID) Compare(o CallID) int {
	return cmp.Or(id.Session.compare(o.Session), cmp.Compare(id.Number, o.Number))
}

// AppendKey appends the key of the call's outcome.
func (id CallID) AppendKey(b []byte) []byte {
	return binary.BigEndian.AppendUint64(id.Session.Append(append(b, record.TagOutcome)), id.Number)
}

// A Session is one client's numbered calls. Those above Dropped and up to Ran have a saved outcome.
type Session struct {
	Ran, Dropped uint64
	checkAt      grid.Time // its oldest outcome doesn't expire before this
	latest       grid.Time // when its last call ran, or had its deferred reply
	newestStamp  grid.Time // of the calls that have run
	saved        int64     // by its outcomes: see countSaved
	tenant       uint32    // see tenantOf
	borrower     uint32    // stands for the instance that has its present lease, if any
}

// AppendValue implements record.Value.
func (s Session) AppendValue(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, s.Ran), s.Dropped), s.checkAt), s.latest), s.newestStamp)
	if b = wire.Int(b, s.saved); s.tenant == 0 && s.borrower == 0 { // as in every record before format 26
		return b
	}
	if b = wire.Uint(b, s.tenant); s.borrower == 0 { // and before 27
		return b
	}
	return wire.Uint(b, s.borrower)
}

// A Head is the table's counters, which the service saves with its own.
type Head struct {
	SavedBytes          int64  // of outcomes
	LargeBytes          int64  // of those that are over HeldOutcomeBytes
	Seen, Forgotten     Stamps // each timestamp that a client has sent is in one, and no call with one of the second may run
	Expired             ExpiredCalls
	Watermarks, Overdue History
}

// A Service is what the table needs to know of the one that it belongs to.
type Service interface {
	ID() grid.ServiceID
	// Clock returns its steady time.
	Clock() grid.Time
	// SweepBy has Table.Sweep called at about this time, if not sooner.
	SweepBy(at grid.Time)
	// ChargeWrite accounts for the time that the disk takes for so many bytes.
	ChargeWrite(bytes int)
	// DeferredReplies counts those that clients wait for.
	DeferredReplies() int
	Deleted() bool
	// Partition reports whether it is one of a class's, so that its sessions may have leases.
	Partition() bool
	// StandIn reports whether it was deleted, and its records were lost with a dead group.
	StandIn() bool
}

// A Table is one service's sessions, with the outcomes of their calls.
type Table struct {
	sessions record.Table[ID, Session]
	unsaved  map[CallID][]byte // outcomes that wait in memory for a checkpoint
	subjects *holdings         // or nil

	head         *Head
	service      Service
	space        *record.Space
	account      *budgets.Account
	env          *machine.Env
	ttl          *limits.Client
	unsavedBytes *int
}

// Init prepares an empty table. The tables of one shard share a count of the bytes that they hold back from the store.
func (t *Table) Init(space *record.Space, account *budgets.Account, of Service, head *Head, unsavedBytes *int) {
	*t = Table{head: head, service: of, space: space, account: account, env: account.Env, ttl: &account.Env.Limits.Client, unsavedBytes: unsavedBytes}
	t.sessions.Init(space)
}

// Len counts the sessions.
func (t *Table) Len() int { return t.sessions.Len() }

// Get returns a session's record, or an empty one.
func (t *Table) Get(id ID) (Session, bool) { return t.sessions.Get(id) }

// Ran returns the number up to which a call finds that its session has run.
func (t *Table) Ran(id CallID) uint64 {
	s, _ := t.sessions.Get(t.sessionOf(id))
	t.enterLease(&s, id)
	return s.Ran
}

// Begin notes that a call runs, and returns what UndoBegin needs.
func (t *Table) Begin(c *grid.ClientCall) (before Session) {
	id := t.sessionOf(IDOf(c))
	s := t.sessions.Edit(id)
	before = *s
	t.enterLease(s, IDOf(c))
	if s.latest, s.newestStamp = t.service.Clock(), max(s.newestStamp, c.FirstSent); s.Ran == s.Dropped {
		s.checkAt = s.latest.Add(t.ttl.OutcomeTTL.Get())
		t.service.SweepBy(s.checkAt)
	}
	if s.Ran++; before.Ran == 0 {
		s.tenant = tenantOf(c)
		t.subjects.add(id, s.tenant, +1, 0)
		t.account.Reserve(budgets.Sessions, budgets.SessionBytes)
		t.account.Charge(budgets.RecordWork, 0)
	}
	return before
}

// UndoBegin is for a call that is to run again, as if it never had.
func (t *Table) UndoBegin(call CallID, before Session) {
	if id := t.sessionOf(call); before.Ran > 0 {
		*t.sessions.Edit(id) = before
	} else {
		t.remove(id, 0)
	}
}

func (t *Table) remove(id ID, saved int64) {
	s, _ := t.sessions.Get(id)
	t.subjects.add(id, s.tenant, -1, -saved)
	t.sessions.Remove(id)
	t.account.Release(budgets.Sessions, budgets.SessionBytes)
}

// Sweep ends the outcomes and sessions that have had their time, but for the sessions that are needed. It returns when it next has
// something to do.
func (t *Table) Sweep(needed func(ID) bool) grid.Time {
	t.trimHistory()
	return min(t.expireSessions(needed), t.nextTrim(&t.head.Watermarks), t.nextTrim(&t.head.Overdue))
}

func (t *Table) expireSessions(needed func(ID) bool) grid.Time {
	now := t.service.Clock()
	ids, next := record.Due(now, &t.account.Limits.SweepItems, t.sessions.All, func(_ ID, s *Session) grid.Time { return s.checkAt }, ID.compare)
	for _, id := range ids {
		if t.account.TasksDone() {
			return 0
		}
		s, _ := t.sessions.Get(id)
		t.dropOutcomes(id, &s, s.Ran, now)
		t.account.Charge(budgets.RecordWork, 0)
		if s.Dropped == s.Ran {
			s.checkAt = s.latest.Add(t.ttl.SessionTTL.Get())
			if t.ttl.SessionTTL.Reached(now.Sub(s.latest)) {
				if !needed(s.lentAs(id)) && t.forgetSession(id, &s) {
					continue
				}
				s.checkAt = now.Add(t.ttl.OutcomeTTL.Get())
			}
		}
		*t.sessions.Edit(id) = s
		next = min(next, s.checkAt)
	}
	return next
}

// forgetSession leaves a watermark for an idle session's record, unless its timestamps are so new that fresh calls might have the same.
// A service that is short of memory for sessions takes the wall time at its word: after an outage the settled time is
// behind for up to a day, and new sessions would be refused that long.
func (t *Table) forgetSession(id ID, s *Session) bool {
	wall := t.env.SettledWall()
	if t.shortOfMemory() {
		wall = t.env.Wall()
	}
	if !t.ttl.OutcomeTTL.Exceeded(wall.Sub(s.newestStamp)) {
		t.env.Note("session kept for its stamp")
		return false
	}
	t.env.Note("session expired")
	t.forget(id, s.newestStamp)
	t.remove(id, s.saved)
	return true
}

// shortOfMemory reports whether the sessions take half of what the account allows them. The reserve and the equal part
// count as they do there, so that neighbours who fill the pool don't make every service short. So do its other records.
func (t *Table) shortOfMemory() bool {
	pool, bytes := &t.account.Pools.Records, t.account.Held(budgets.Sessions)
	others := t.account.Total() - t.account.Stranded() - bytes
	return 2*bytes > pool.Reserve && others+4*bytes > max(pool.Share(), pool.EqualPart())
}

// Save writes the sessions that have changed.
func (t *Table) Save() { t.sessions.Save() }

// Restore takes a pair with record.TagSession. An empty sum means that the key is gone.
func (t *Table) Restore(key, value []byte, sum store.Sum) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	s := Session{v.Uint(), v.Uint(), grid.Time(v.Uint()), grid.Time(v.Uint()), grid.Time(v.Uint()), v.Int(), 0, 0}
	if v.More() {
		s.tenant = uint32(v.Uint())
	}
	if v.More() {
		s.borrower = uint32(v.Uint())
	}
	t.sessions.Restore(ReadID(&k), s, sum)
}

// Adopt charges the sessions that were restored, once their service is to run here.
func (t *Table) Adopt() { t.account.Reserve(budgets.Sessions, t.Len()*budgets.SessionBytes) }
